#!/usr/bin/env python3
"""A topic is re-created within a librdkafka transaction. The control re-creates it between two transactions."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

from confluent_kafka import KafkaException


def reproduce_bug():
    with Cluster({"memory.bytes": "2GiB", "auto.create.topics.enable": "false"}) as cluster:
        cluster.create_topic("output")
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(30)
        producer.begin_transaction()
        send_record(producer, "output", "key", "old")
        if IS_CONTROL:
            producer.commit_transaction(30)
            producer.begin_transaction()
        cluster.admin.delete_topics(["output"])["output"].result()
        cluster.create_topic("output")
        errors = []
        for index in range(3):
            try:
                producer.produce("output", f"new-{index}", on_delivery=lambda error, _: print_event("delivery", error))
                producer.commit_transaction(30)
            except KafkaException as exception:
                errors.append(exception.args[0])
                if not errors[-1].txn_requires_abort():
                    return True, f"errors={errors}"
                producer.abort_transaction(30)
            producer.begin_transaction()
        return False, f"errors={errors}, records={cluster.read_partition('output')}"


run_scenario(reproduce_bug)
