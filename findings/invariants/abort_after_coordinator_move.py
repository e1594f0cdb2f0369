#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Default librdkafka producers commit a transaction. A scale-out then moves some of their coordinators, and they abort the next one shortly after its first send.
# With --control, nothing moves.
import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import KafkaException

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario


def commit_record(producer):
    producer.begin_transaction()
    producer.produce("events", b"committed")
    producer.commit_transaction(30)


def abort_record(producer, delay_seconds):
    try:
        producer.begin_transaction()
        producer.produce("events", b"aborted")
        time.sleep(delay_seconds)
        producer.abort_transaction(70)
        commit_record(producer)
        return "NONE"
    except KafkaException as error:
        return error.args[0].name() + " fatal" * error.args[0].fatal()


def abort_after_move():
    with Cluster() as cluster, ThreadPoolExecutor(20) as executor:
        cluster.create_topic("events")
        producers = [cluster.create_producer({"transactional.id": f"producer-{index}"}) for index in range(60)]
        list(executor.map(lambda producer: (producer.init_transactions(30), commit_record(producer)), producers))
        if not IS_CONTROL:
            cluster.run_command("scale", 2).check_returncode()
        time.sleep(10)
        outcomes = collections.Counter(abort_record(producer, 0.001 * (1 + index % 6)) for index, producer in enumerate(producers))
    return set(outcomes) != {"NONE"}, f"the aborts ended with {dict(outcomes)}"


run_scenario(abort_after_move)
