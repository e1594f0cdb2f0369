#!/usr/bin/env python3
"""A default librdkafka consumer closes with prefetched transactions. The control writes without transactions.

With PEER_BOOTSTRAP set, it uses that cluster instead of starting one."""
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka import Consumer, Producer
from support import IS_CONTROL, Cluster, print_event, run_scenario

RECORD_COUNT = 100


def count_skipped_records(bootstrap, topic):
    config = {"bootstrap.servers": bootstrap, "log_level": 0}
    producer = Producer(config if IS_CONTROL else {**config, "transactional.id": topic})
    if not IS_CONTROL:
        producer.init_transactions(30)
        producer.begin_transaction()
    for index in range(RECORD_COUNT):
        producer.produce(topic, str(index), partition=0)
    producer.flush(30)
    if not IS_CONTROL:
        producer.commit_transaction(30)
    values = set()
    for poll_count in (10, RECORD_COUNT):
        consumer = Consumer({**config, "group.id": topic, "auto.offset.reset": "earliest"})
        consumer.subscribe([topic])
        for index in range(poll_count):
            if (message := consumer.poll(1 if index else 8)) is None:
                break
            values.add(message.value())
        time.sleep(0.5)
        consumer.close()
    if len(values) < 10:
        raise RuntimeError(f"Only record_count={len(values)} were delivered")
    print_event(f"topic={topic}: two successive members received record_count={len(values)} of {RECORD_COUNT}")
    return RECORD_COUNT - len(values)


def run_rounds(bootstrap):
    skipped_counts = [count_skipped_records(bootstrap, "events-" + os.urandom(4).hex()) for _ in range(2)]
    return any(skipped_counts), f"skipped_counts={skipped_counts}"


def reproduce_bug():
    if "PEER_BOOTSTRAP" in os.environ:
        return run_rounds(os.environ["PEER_BOOTSTRAP"])
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        return run_rounds(cluster.bootstrap)


run_scenario(reproduce_bug)
