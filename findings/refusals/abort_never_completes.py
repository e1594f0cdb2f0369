#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# OLD_PYTHON names an interpreter with confluent-kafka and librdkafka 1.9.2. Its producers commit, a scale-out moves some coordinators,
# and they abort the next transaction for as long as the error requires an abort. With --control, nothing moves.
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario

CLIENT_SOURCE = """
import sys, time
from concurrent.futures import ThreadPoolExecutor
from confluent_kafka import KafkaException, Producer

def create_producer(index):
    producer = Producer({"bootstrap.servers": sys.argv[1], "transactional.id": f"producer-{index}", "log_level": 0})
    producer.init_transactions(30)
    producer.begin_transaction()
    producer.produce("events", b"committed")
    producer.commit_transaction(30)
    return producer

def abort_record(index, producer):
    time.sleep(0.1 * index)
    producer.begin_transaction()
    producer.produce("events", b"aborted")
    time.sleep(0.001 * (1 + index % 6))
    for _ in range(15):
        try:
            producer.abort_transaction(10)
            return "aborted"
        except KafkaException as error:
            if not error.args[0].txn_requires_abort():
                return error.args[0].name()
            time.sleep(1)
    return "requires_abort"

with ThreadPoolExecutor(40) as executor:
    producers = list(executor.map(create_producer, range(40)))
    print(flush=True)
    input()
    print(*executor.map(abort_record, range(40), producers))
"""


def abort_after_move():
    with Cluster() as cluster:
        cluster.create_topic("events")
        client = subprocess.Popen([os.environ["OLD_PYTHON"], "-c", CLIENT_SOURCE, cluster.bootstrap], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        client.stdout.readline()
        if not IS_CONTROL:
            cluster.run_command("scale", 2).check_returncode()
        time.sleep(10)
        outcomes = client.communicate("\n", 90)[0].split()
        assert client.returncode == 0, f"The client exited with returncode={client.returncode}"
    return "requires_abort" in outcomes, f"outcomes after up to 15 aborts: { {outcome: outcomes.count(outcome) for outcome in outcomes} }"


run_scenario(abort_after_move)
