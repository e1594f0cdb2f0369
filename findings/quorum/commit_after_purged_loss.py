#!/usr/bin/env python3
"""A transaction commits without the record that `abandon-wal` discarded, once the partition's log start has passed the lost range.

A read_committed consumer reads `queue` and deletes the records below its position, as Kafka Streams does for repartition topics.
With CASE=retention, nothing calls DeleteRecords, and `queue` has retention.ms=RETENTION_MS (20000).
--control keeps the volume, so the commit must be complete. --no-purge loses it and deletes nothing, so the commit must fail.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

USES_RETENTION = os.environ.get("CASE") == "retention"
SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}


def find_transactional_id(partitions):
    for index in range(1000):
        key, hash_code = f"writer-{index}", 0
        for character in key:
            hash_code = (31 * hash_code + ord(character)) & 0xFFFFFFFF
        if abs(hash_code - (hash_code >> 31 << 32)) % 50 in partitions:
            return key


def check_commit(cluster, is_control):
    cluster.start_cluster(2, 1, SETTINGS)
    for topic, broker_id in (("output", 0), ("queue", 1)):
        cluster.create_topic(topic, 1, {"retention.ms": os.environ.get("RETENTION_MS", "20000")} if USES_RETENTION and topic == "queue" else {})
        cluster.run_command("move", topic, 0, broker_id, logs=False)
    Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "setup", "log_level": 0}).init_transactions(60)
    admin = cluster.create_admin()
    partitions = admin.list_topics(timeout=20).topics["__transaction_state"].partitions
    transactional_id = find_transactional_id({index for index, partition in partitions.items() if partition.leader == 0})
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "transaction.timeout.ms": 900_000, "transactional.id": transactional_id})
    producer.init_transactions(30)
    wal_epoch, volume_id = find_open_wal(cluster, 1)
    producer.begin_transaction()
    for topic in ("output", "queue"):
        producer.produce(topic, "transactional")
    assert producer.flush(30) == 0
    start_time = time.monotonic()
    for node_name in ("volume-service-0", "broker-1"):
        cluster.stop_node(node_name)
    assert not cluster.is_in_bucket(b"\x1atransactional"), "The record was uploaded before the loss"
    for suffix in () if is_control else (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
    time.sleep(5)
    if not is_control:
        cluster.run_command("abandon-wal", wal_epoch, "--confirm", logs=False).check_returncode()
    log_line("Later records:", cluster.send_records("queue", [b"later"]))
    consumer = create_consumer(cluster, "worker", "earliest")
    consumer.assign([TopicPartition("queue", 0, -2)])
    records, _ = poll_messages(consumer, 1, 8)
    if USES_RETENTION:
        time.sleep(float(os.environ.get("DELAY_SECONDS", 100)))
    elif records and "--no-purge" not in sys.argv:
        admin = cluster.create_admin()
        for future in admin.delete_records([TopicPartition("queue", 0, records[-1].offset() + 1)]).values():
            log_line("DeleteRecords: low_watermark =", future.result().low_watermark)
        time.sleep(3)
    log_line("queue has the offsets", consumer.get_watermark_offsets(TopicPartition("queue", 0), 20), f"{time.monotonic() - start_time:.0f} s after the send")
    try:
        producer.commit_transaction(60)
        is_committed = True
    except KafkaException as exception:
        log_line(f"{exception}, requires_abort={exception.args[0].txn_requires_abort()}")
        producer.abort_transaction(60)
        is_committed = False
    queue_values = [record.value() for record in records + poll_messages(consumer, 2, 5)[0]]
    output_values = list(cluster.read_partition("output")[0].values())
    is_partial = len({is_committed, b"transactional" in queue_values, b"transactional" in output_values}) > 1
    return (BUG if is_partial else HOLDS), f"{is_committed=} {queue_values=} {output_values=}"


run_reproduction(check_commit)
