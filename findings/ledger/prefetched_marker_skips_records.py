#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A librdkafka consumer has prefetched a committed transaction and polled a tenth of it. It then pauses and resumes, seeks or
# rebalances. With --control, the records have no transaction. With PEER_BOOTSTRAP, the script runs against that cluster.
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, Consumer, Producer, TopicPartition, run_scenario

RECORD_COUNT = 100


def count_skipped_records(config, operation, automatic_store):
    consumer = Consumer({**config, "group.id": f"{operation}-{automatic_store}", "auto.offset.reset": "earliest",
                         "enable.auto.offset.store": automatic_store})
    consumer.subscribe(["transfers"])
    values = set()
    for index in range(3 * RECORD_COUNT):
        if index == 10:
            time.sleep(1)
            if operation == "pause":
                consumer.pause(consumer.assignment())
                assert consumer.poll(1) is None
                consumer.resume(consumer.assignment())
            elif operation == "seek":
                consumer.seek(TopicPartition("transfers", 0, 5))
            else:
                consumer.subscribe(["transfers", "other"])
        if (message := consumer.poll(15 if index else 60)) is None:
            break
        assert not message.error(), message.error()
        values.add(message.value())
        if not automatic_store:
            consumer.store_offsets(message)
    assert len(values) >= 10, f"Only {len(values)} records were delivered"
    return RECORD_COUNT - len(values - {b"value"})


def check_operations(bootstrap):
    config = {"bootstrap.servers": bootstrap, "log_level": 0}
    producer = Producer(config if IS_CONTROL else {**config, "transactional.id": "writer"})
    if not IS_CONTROL:
        producer.init_transactions(60)
        producer.begin_transaction()
    producer.produce("other", "value")
    for index in range(RECORD_COUNT):
        producer.produce("transfers", str(index), partition=0)
    assert producer.flush(30) == 0
    if not IS_CONTROL:
        producer.commit_transaction(30)
    cases = [("pause", True), ("pause", False), ("seek", True), ("rebalance", True)]
    with ThreadPoolExecutor(len(cases)) as executor:
        counts = dict(zip(cases, executor.map(lambda case: count_skipped_records(config, *case), cases)))
    return any(counts.values()), f"Skipped records by (operation, enable.auto.offset.store): {counts}"


def run_test():
    if "PEER_BOOTSTRAP" in os.environ:
        return check_operations(os.environ["PEER_BOOTSTRAP"])
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        return check_operations(cluster.bootstrap)


run_scenario(run_test)
