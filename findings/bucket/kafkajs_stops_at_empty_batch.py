#!/usr/bin/env python3
"""A KafkaJS consumer must pass the batch without records that key compaction leaves of a partition's last tombstone.

With --control, the tombstone does not expire. CLUSTER_LAUNCHER runs the cluster with another release.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_stall(cluster, is_control):
    os.environ["NODE_PATH"] = str(Path(cluster.launcher).parent / ".tools" / "node_modules")
    cluster.launcher = os.environ.get("CLUSTER_LAUNCHER", cluster.launcher)
    cluster.start_cluster(broker_count=1, controller_count=1, settings={
        "broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000, "history.index.interval.ms": 2000, "history.poll.interval.ms": 500,
        "history.compaction.interval.ms": 2000})
    cluster.create_topic("events", 1, {"cleanup.policy": "compact", "segment.ms": "1000",
                                       "delete.retention.ms": "86400000" if is_control else "1000"})
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})
    for index in range(1000):
        producer.produce("events", os.urandom(1000), b"key-%d" % index)
    producer.flush(30)
    producer.produce("events", None, b"key-0")
    producer.flush(30)
    expected_count = 1000 if is_control else 999
    if not wait_until(lambda: len(cluster.read_partition("events")[0]) == expected_count, 40, 2):
        cluster.run_command("restart", "broker", 0).check_returncode()  # Empties the hot cache.
    for index in range(300):
        producer.produce("events", os.urandom(1000), b"later-%d" % index)
    producer.flush(30)
    time.sleep(8)  # Exceeds the intervals of uploads and merges.
    stored, _ = cluster.read_partition("events")
    if len(stored) != expected_count + 300:
        return UNKNOWN, f"librdkafka read {len(stored)} records."
    output = run_program(["node", Path(__file__).with_name("kafkajs_reader.js"), cluster.bootstrap, 20]).stdout
    offsets = {int(offset) for offset in re.findall(r"(?m)^offset=(\d+)", output)}
    if not offsets:
        return UNKNOWN, output
    missing_count = len(stored.keys() - offsets)
    return (BUG if missing_count else HOLDS), f"KafkaJS lacks {missing_count} of {len(stored)} records. Its last offset is {max(offsets)}."


run_reproduction(reproduce_stall)
