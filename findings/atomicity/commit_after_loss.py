#!/usr/bin/env python3
"""Transactions are open while `abandon-wal` discards one of their partitions, and then commit. No such commit may succeed.

The lost partition has no uploaded record (new), has one (uploaded), is compacted (table), or stores the transaction's offsets (offsets).
With OLD_LAUNCHER, the controller stays on that release. --fast-maintenance uploads and applies retention every 2 s.
DELAY_SECONDS (0) separates `abandon-wal` from the commits, with other writes.
--control kills the broker and keeps its volume: every commit must then be complete.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}
if "--fast-maintenance" in sys.argv:
    SETTINGS |= {name: 2000 for name in ("flush.interval.ms", "history.index.interval.ms", "history.poll.interval.ms")}
LOST_TOPICS = {"new": {}, "uploaded": {}, "table": {"cleanup.policy": "compact", "max.compaction.lag.ms": "1000"}}


def find_key(prefix, partitions):
    """Returns a group id or transactional id whose coordinator partition is in `partitions`."""
    for index in range(1000):
        key, hash_code = f"{prefix}-{index}", 0
        for character in key:
            hash_code = (31 * hash_code + ord(character)) & 0xFFFFFFFF
        if abs(hash_code - (hash_code >> 31 << 32)) % 50 in partitions:
            return key


def check_commits(cluster, is_control):
    launcher, cluster.launcher = cluster.launcher, os.environ.get("OLD_LAUNCHER", cluster.launcher)
    cluster.start_cluster(3, 1, SETTINGS)
    if launcher != cluster.launcher:
        cluster.launcher = launcher
        for broker_id in range(3):
            cluster.run_command("restart", "broker", broker_id, logs=False).check_returncode()
    for topic, config in (LOST_TOPICS | {"output": {}}).items():
        cluster.create_topic(topic, 1, config)
        cluster.run_command("move", topic, 0, 1 if topic == "output" else 2, logs=False)
    Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "setup", "log_level": 0}).init_transactions(60)
    create_consumer(cluster, "setup", "error").committed([TopicPartition("output", 0)], 30)
    cluster.send_records("uploaded", [b"uploaded-record"])
    assert wait_until(lambda: cluster.is_in_bucket(b"uploaded-record"), 90), "No upload"
    time.sleep(2)
    admin = cluster.create_admin()
    topics = admin.list_topics(timeout=20).topics
    list_partitions = lambda topic, broker_id: {index for index, partition in topics[topic].partitions.items() if partition.leader == broker_id}
    group_id = find_key("group", list_partitions("__consumer_offsets", 2))
    consumer, producers = create_consumer(cluster, group_id, "error"), {}
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False)
    for name in [*LOST_TOPICS, "offsets", "uploaded-second"]:
        coordinator_id = int(name.endswith("-second"))
        producer = producers[name] = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "transaction.timeout.ms": 900_000,
                                               "transactional.id": find_key(name, list_partitions("__transaction_state", coordinator_id))})
        producer.init_transactions(30)
        producer.begin_transaction()
        producer.produce("output", name, name)
        if name == "offsets":
            producer.send_offsets_to_transaction([TopicPartition("uploaded", 0, 1)], consumer.consumer_group_metadata(), 30)
        else:
            producer.produce(name.split("-")[0], name, name)
        assert producer.flush(30) == 0
    wal_epoch, volume_id = find_open_wal(cluster, 2)
    for node_name in ("volume-service-0", "broker-2"):
        cluster.stop_node(node_name)
    for suffix in () if is_control else (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
    cluster.run_command("fault", "object-service", "--unavailable", "false", logs=False)
    time.sleep(5)
    if not is_control:
        cluster.run_command("abandon-wal", wal_epoch, "--confirm").check_returncode()
    # Broker 1, which coordinates "uploaded-second", has no role in that partition after the next upload.
    cluster.run_command("move", "uploaded", 0, 0, logs=False).check_returncode()
    time.sleep(5)
    deadline, writer = time.monotonic() + float(os.environ.get("DELAY_SECONDS", 0)), Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    while time.monotonic() < deadline:
        for topic in LOST_TOPICS:
            writer.produce(topic, "later", "later")
        consumer.commit(offsets=[TopicPartition("output", 0, 0)], asynchronous=False)
        time.sleep(1)
    for topic in LOST_TOPICS:
        log_line(topic, "has the offsets", consumer.get_watermark_offsets(TopicPartition(topic, 0), 20))
    committed_names, partial_names = [], []
    for name, producer in producers.items():
        try:
            producer.commit_transaction(60)
            committed_names.append(name)
        except KafkaException as exception:
            log_line(f"{name}: {exception}, requires_abort={exception.args[0].txn_requires_abort()}")
            producer.abort_transaction(60)
    time.sleep(3)
    output_values = list(cluster.read_partition("output")[0].values())
    offset = create_consumer(cluster, group_id, "error").committed([TopicPartition("uploaded", 0)], 30)[0].offset
    for name in producers:
        has_lost_part = offset == 1 if name == "offsets" else name.encode() in cluster.read_partition(name.split("-")[0], 0, 8)[0].values()
        if len({name in committed_names, has_lost_part, name.encode() in output_values}) > 1:
            partial_names.append(name)
    return (BUG if partial_names else HOLDS), f"{committed_names=} {partial_names=} {output_values=} committed_offset={offset}"


run_reproduction(check_commits)
