"""Shared by the scripts of this directory."""
import os
import re
import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../survivors"))
from survivors_support import (  # noqa: F401
    EXHAUSTION_MESSAGE, PARTITION_COUNT, BrokerConnection, Cluster, PlainLoad, VerifiedLoad, commit_offset, commit_offsets,
    count_offline_partitions, create_groups, encode_plain_batch, get_excess_bytes, get_metric, print_line, run_script, set_store_outage,
    wait_until)
from confluent_kafka import Consumer, TopicPartition


def find_old_launcher(launcher):
    return os.environ.get("OLD_LAUNCHER") or str(Path(launcher).parent / ".tools/rolling-release/tidelog")


def encode_compact_length(length):
    value, result = length + 1, b""
    while value > 127:
        value, result = value >> 7, result + bytes([value & 127 | 128])
    return result + bytes([value])


def reassign_partitions(cluster, topic, broker_ids_by_partition):
    """Sends AlterPartitionReassignments, and returns whether all partitions have their new leaders within 30 s."""
    entries = b"".join(struct.pack(">ibib", partition, 2, broker_id, 0) for partition, broker_id in broker_ids_by_partition.items())
    BrokerConnection(cluster, 0).call_api(
        45, 0, struct.pack(">bib", 0, 30000, 2) + encode_compact_length(len(topic)) + topic.encode()
        + encode_compact_length(len(broker_ids_by_partition)) + entries + b"\0\0")
    return wait_until(lambda: broker_ids_by_partition.items() <= cluster.get_leader_ids(topic).items(), 30, 0.5)


def count_events(cluster, broker_id, event_name):
    match = re.search(rf'(?m)^tidelog_log\w*\{{.*"{event_name}".*}} (\S+)', cluster.fetch_page(f"broker-{broker_id}", "/metrics") or "")
    return int(float(match[1])) if match else 0


def verify_offsets(cluster, acknowledged_offsets, sent_offsets):
    """Returns a violation for each group whose offsets are outside [acknowledged, sent]."""
    violations = []
    for group_id, acknowledged_offset in acknowledged_offsets.items():
        consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group_id, "log_level": 0})
        offsets = {entry.offset for entry in consumer.committed([TopicPartition("events", index) for index in range(PARTITION_COUNT)], 20)}
        consumer.close()
        if not acknowledged_offset <= min(offsets) <= max(offsets) <= sent_offsets[group_id]:
            violations.append(f"{group_id} has {offsets=} after {acknowledged_offset=}")
    return violations
