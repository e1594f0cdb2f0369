#!/usr/bin/env python3
"""Under a controller of OLD_LAUNCHER, a transaction commits after `abandon-wal` if its partitions have an earlier lost range and leave its coordinator.

--control omits the earlier loss, so the commit must fail.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false", "flush.interval.ms": 2000}
WRITER_COUNT = 4


def list_transactional_ids(partitions):
    def get_partition(key):
        hash_code = 0
        for character in key:
            hash_code = (31 * hash_code + ord(character)) & 0xFFFFFFFF
        return abs(hash_code - (hash_code >> 31 << 32)) % 50

    return [key for index in range(1000) if get_partition(key := f"writer-{index}") in partitions][:WRITER_COUNT]


def check_commits(cluster, is_control):
    def move_partitions(topic, broker_id):
        for partition in range(WRITER_COUNT):
            cluster.run_command("move", topic, partition, broker_id, logs=False).check_returncode()

    def abandon_wal():
        wal_epoch, volume_id = find_open_wal(cluster, 2)
        for node_name in ("volume-service-0", "broker-2"):
            cluster.stop_node(node_name)
        for suffix in (".state", ".data"):
            (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
        cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
        cluster.run_command("fault", "object-service", "--unavailable", "false", logs=False)
        time.sleep(5)
        cluster.run_command("abandon-wal", wal_epoch, "--confirm", logs=False).check_returncode()

    launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(3, 1, SETTINGS)
    for topic in ("orders", "payments"):
        cluster.create_topic(topic, WRITER_COUNT)
        move_partitions(topic, 2)
    if not is_control:
        abandon_wal()
    cluster.launcher = launcher
    for broker_id in (2, 1, 0):
        cluster.run_command("restart", "broker", broker_id, logs=False).check_returncode()
    Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "setup", "log_level": 0}).init_transactions(60)
    admin = cluster.create_admin()
    partitions = admin.list_topics(timeout=20).topics["__transaction_state"].partitions
    producers = [Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "transaction.timeout.ms": 900_000, "transactional.id": key})
                 for key in list_transactional_ids({index for index, partition in partitions.items() if partition.leader == 1})]

    def send_values(value):
        for partition, producer in enumerate(producers):
            for topic in ("orders", "payments"):
                producer.produce(topic, value, partition=partition)
            assert producer.flush(30) == 0

    for topic in ("orders", "payments"):
        move_partitions(topic, 1)
    for producer in producers:
        producer.init_transactions(30)
        producer.begin_transaction()
    send_values("first")
    move_partitions("orders", 0)
    move_partitions("payments", 2)
    time.sleep(8)
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False)
    send_values("second")
    abandon_wal()
    time.sleep(3)
    results = []
    for partition, producer in enumerate(producers):
        try:
            producer.commit_transaction(60)
            results.append([list(cluster.read_partition(topic, partition)[0].values()) for topic in ("orders", "payments")])
        except KafkaException as exception:
            log_line(exception)
    time.sleep(3)
    log_line({(topic, partition): list(cluster.read_partition(topic, partition, 8)[0].values()) for topic in ("orders", "payments") for partition in range(WRITER_COUNT)})
    return (BUG if any(b"second" not in payments for _, payments in results) else HOLDS), f"{len(results)} of {WRITER_COUNT} commits succeeded; [orders, payments]={results}"


run_reproduction(check_commits)
