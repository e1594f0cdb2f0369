"""Shared by the scripts of this directory."""
import struct
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../capacity"))
from capacity_support import (  # noqa: F401
    BrokerConnection, Cluster, VerifiedLoad, add_producers, compute_crc32c, count_offline_partitions, get_metric, print_line, run_script,
    wait_until)
from confluent_kafka import Consumer, TopicPartition

# The limit for a WAL of 64 MiB, without the coordinators' reserve of 349,525 bytes.
STATE_LIMIT_BYTES = (16 << 20) // 3
PARTITION_COUNT = 10
EXHAUSTION_MESSAGE = "exceeds the state ring"


def commit_offset(cluster, group_id, topic, offset):
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group_id, "log_level": 0})
    try:
        consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
    finally:
        consumer.close()


def get_excess_bytes(cluster, broker_id):
    """Returns the broker's state minus STATE_LIMIT_BYTES."""
    return int(get_metric(cluster, f"broker-{broker_id}", "tidelog_log_state_bytes") or 0) - STATE_LIMIT_BYTES


def count_offline_coordinators(cluster):
    return cluster.count_partitions_by_leader("__consumer_offsets").get(-1, 0)


def encode_plain_batch():
    """Returns a batch of one record without a producer id."""
    timestamp = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, 0, timestamp, timestamp, -1, -1, -1, 1) + bytes([14, 0, 0, 0, 1, 2, 120, 0])
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


class PlainLoad:
    """In each round, sends one record without a producer id to each partition that broker_id leads at the start."""

    def __init__(self, cluster, topic, broker_id, interval_seconds=1, round_count=1000):
        self.partitions = [partition for partition, leader_id in cluster.get_leader_ids(topic).items() if leader_id == broker_id]
        self.connection = BrokerConnection(cluster, broker_id)
        self.acknowledged_count = 0
        self.max_latency_seconds = 0
        self.thread = threading.Thread(target=self.send_records, args=(topic, interval_seconds, round_count), daemon=True)
        self.thread.start()

    def send_records(self, topic, interval_seconds, round_count):
        try:
            for _ in range(round_count):
                for start_index in range(0, len(self.partitions), 2000):
                    start_time = time.monotonic()
                    self.acknowledged_count += self.connection.produce_batch(
                        topic, self.partitions[start_index:start_index + 2000], encode_plain_batch())
                    self.max_latency_seconds = max(self.max_latency_seconds, time.monotonic() - start_time)
                time.sleep(interval_seconds)
        except (OSError, struct.error) as error:
            print_line(f"The load has ended with {error!r}")


def set_store_outage(cluster, is_unavailable):
    cluster.run_command("fault", "object-service", f"--unavailable={str(is_unavailable).lower()}").check_returncode()


def encode_string(text):
    return struct.pack(">h", len(text)) + text.encode()


def commit_offsets(connection, group_id, offset):
    """Commits 40 KB. Returns the set of error codes."""
    entries = b"".join(struct.pack(">iq", partition, offset) + encode_string("m" * 4000) for partition in range(PARTITION_COUNT))
    response = connection.call_api(8, 2, encode_string(group_id) + struct.pack(">ihqi", -1, 0, -1, 1) + encode_string("events")
                                   + struct.pack(">i", PARTITION_COUNT) + entries)
    return {error_code for _, error_code in struct.iter_unpack(">ih", response[-6 * PARTITION_COUNT:])}


def create_groups(cluster, group_count):
    """Creates two topics, and group_count groups on each of two brokers. Returns the offsets by group id."""
    cluster.create_topic("events", PARTITION_COUNT)
    cluster.create_topic("wide", 10600)
    commit_offset(cluster, "reader", "events", 1)
    time.sleep(2)
    acknowledged_offsets = {}
    for broker_id in range(2):
        connection = BrokerConnection(cluster, broker_id)
        for index in range(1000):
            group_id = f"group-{broker_id}-{index}"
            if len(acknowledged_offsets) < (broker_id + 1) * group_count and commit_offsets(connection, group_id, 0) == {0}:
                acknowledged_offsets[group_id] = 0
    return acknowledged_offsets
