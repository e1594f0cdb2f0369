#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# CLIENT_PYTHONS lists interpreters with confluent-kafka, separated by colons. Each lets transactions time out, continues them in several ways,
# and follows the errors' flags. Each must then commit, and read_committed must return only those records. --control omits the timeout.
import json
import os
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario

CLIENT_SOURCE = """
import json, os, sys, time
from concurrent.futures import ThreadPoolExecutor
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition, libversion

def run_case(action):
    name, errors = f"{libversion()[0]}-{action}", []
    config = {"bootstrap.servers": sys.argv[1], "log_level": 0}
    def create_producer():
        producer = Producer(config | {"transactional.id": name, "transaction.timeout.ms": 5000})
        producer.init_transactions(30)
        return producer
    producer, consumer = create_producer(), Consumer(config | {"group.id": name})
    producer.begin_transaction()
    producer.produce("events", "aborted", partition=0)
    producer.flush(10)
    time.sleep(int(sys.argv[2]))
    try:
        if action.startswith("send"):
            producer.produce("events", "aborted", partition=int(action[-1]))
            producer.flush(10)
        elif action == "offsets":
            producer.send_offsets_to_transaction([TopicPartition("events", 0, 1)], consumer.consumer_group_metadata(), 10)
        elif action == "commit" and int(sys.argv[2]):
            producer.commit_transaction(10)
    except KafkaException as error:
        errors.append(f"{action}: {error.args[0].name()}")
    for _ in range(5):
        try:
            producer.abort_transaction(8)
            break
        except KafkaException as error:
            errors.append(f"abort: {error.args[0].name()}")
            if error.args[0].fatal():
                producer = create_producer()
                break
    try:
        producer.begin_transaction()
        for partition in (0, 1):
            producer.produce("events", name, partition=partition)
        producer.commit_transaction(10)
    except KafkaException as error:
        return name, False, errors + [str(error)]
    return name, True, errors

print(json.dumps(list(ThreadPoolExecutor(5).map(run_case, ["abort", "send0", "send1", "offsets", "commit"]))), flush=True)
os._exit(0)
"""


def collect_outcomes():
    with Cluster() as cluster:
        cluster.create_topic("events", 2)
        clients = [subprocess.Popen([python, "-c", CLIENT_SOURCE, cluster.bootstrap, "0" if IS_CONTROL else "18"], stdout=subprocess.PIPE)
                   for python in os.environ.get("CLIENT_PYTHONS", sys.executable).split(":")]
        try:
            outcomes = [outcome for client in clients for outcome in json.loads(client.communicate(timeout=100)[0])]
        finally:
            for client in clients:
                client.kill()
        print(*outcomes, sep="\n")
        expected_values = sorted(name for name, _, _ in outcomes)
        values = [sorted(value.decode() for _, _, value in cluster.read_partition("events", partition)) for partition in (0, 1)]
    failed_cases = [name for name, is_committed, _ in outcomes if not is_committed]
    return bool(failed_cases) or values != [expected_values] * 2, f"{failed_cases=} {values=}"


run_scenario(collect_outcomes)
