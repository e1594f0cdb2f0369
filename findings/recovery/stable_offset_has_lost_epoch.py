#!/usr/bin/env python3
"""A read_committed consumer that starts at the end during a transaction, after a loss, skips committed records at the next move.

Needs librdkafka 2.1 or later. With --control, no transaction is open when the consumer starts.
"""
from recovery_support import *
from confluent_kafka import OFFSET_END


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"balancer.enabled": "false"})
    cluster.create_topic("events")
    lose_wal(cluster, *find_open_wal(cluster, 0))
    cluster.run_command("scale", 2, logs=False).check_returncode()
    start_offset = max(cluster.send_records("events", create_values(b"earlier", 100))) + 1
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "writer", "log_level": 0})
    producer.init_transactions(60)

    def send_transaction():
        producer.begin_transaction()
        for value in create_values(b"committed", 1000):
            producer.produce("events", value)
        producer.flush(20)

    if not is_control:
        send_transaction()
    consumer = create_consumer(cluster, "billing", "latest")
    consumer.assign([TopicPartition("events", 0, OFFSET_END)])
    poll_messages(consumer, 1, 4)
    consumer.pause(consumer.assignment())
    poll_messages(consumer, 1, 1)
    if is_control:
        send_transaction()
    producer.commit_transaction(20)
    cluster.run_command("move", "events", 0, 1).check_returncode()
    consumer.resume(consumer.assignment())
    records, errors = poll_messages(consumer, 1000, 10)
    cluster.send_records("events", [b"last"])
    records += poll_messages(consumer, 1001 - len(records), 5)[0]
    if not records or records[-1].value() != b"last":
        return UNKNOWN, f"The consumer did not reach the end: errors={errors}"
    missing_count = 1000 - sum(record.value().startswith(b"committed") for record in records)
    return (BUG if missing_count else HOLDS), f"The consumer at offset {start_offset} skipped {missing_count} of 1000 committed records, with errors={errors}."


run_reproduction(reproduce)
