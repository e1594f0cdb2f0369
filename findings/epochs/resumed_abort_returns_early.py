#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# librdkafka producers repeat abort_transaction() after its retriable timeout, without faults. With --control, no call times out.
import collections
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import KafkaException

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario

PRODUCER_COUNT, DURATION_SECONDS, ABORT_TIMEOUT_SECONDS = 24, 20, 30 if IS_CONTROL else 0.002


def run_aborts(producer):
    producer.init_transactions(30)
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        while time.monotonic() < deadline:
            producer.begin_transaction()
            producer.produce("events", "aborted", partition=0)
            producer.flush()
            while True:
                try:
                    producer.abort_transaction(ABORT_TIMEOUT_SECONDS)
                    break
                except KafkaException as error:
                    if not error.args[0].retriable() or time.monotonic() > deadline + 30:
                        raise
    except KafkaException as error:
        if error.args[0].name() != "_STATE":
            raise
        return error.args[0].str()


def count_failed_producers():
    with Cluster() as cluster, ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        cluster.create_topic("events")
        producers = [cluster.create_producer({"transactional.id": f"writer-{index}"}) for index in range(PRODUCER_COUNT)]
        errors = collections.Counter(filter(None, executor.map(run_aborts, producers)))
    return bool(errors), f"{errors.total()} of {PRODUCER_COUNT} producers got _STATE: {dict(errors)}"


run_scenario(count_failed_producers)
