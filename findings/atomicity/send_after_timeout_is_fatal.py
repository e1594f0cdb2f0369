#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# After its transaction has timed out, a librdkafka producer sends to a partition that had joined it. The producer must be able to abort.
# With --control, it sends to a partition that had not joined. KAFKA_BOOTSTRAP selects a running Apache Kafka instead.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka import KafkaException
from support import IS_CONTROL, AdminClient, Cluster, NewTopic, Producer, run_scenario, send_record


def continue_transaction(bootstrap):
    admin = AdminClient({"bootstrap.servers": bootstrap})
    admin.create_topics([NewTopic("events", 2, 1)])["events"].result()
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": "writer", "transaction.timeout.ms": 5000})
    producer.init_transactions(60)
    producer.begin_transaction()
    send_record(producer, "events", None, "first")
    time.sleep(20)
    try:
        producer.produce("events", "second", partition=int(IS_CONTROL))
        producer.commit_transaction(30)
    except KafkaException as exception:
        if not exception.args[0].txn_requires_abort():
            return True, str(exception)
        producer.abort_transaction(30)
        producer.begin_transaction()
        producer.produce("events", "third", partition=0)
        producer.commit_transaction(30)
        return False, "The producer aborted, and committed its next transaction"
    return True, "The commit succeeded after transaction.timeout.ms"


def run_test():
    if "KAFKA_BOOTSTRAP" in os.environ:
        return continue_transaction(os.environ["KAFKA_BOOTSTRAP"])
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        return continue_transaction(cluster.bootstrap)


run_scenario(run_test)
