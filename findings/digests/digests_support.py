"""Shared by the scripts that fill a broker's backlog state in an object store outage."""
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../rotation"))
from rotation_support import *  # noqa: F403
from confluent_kafka import KafkaException

SMALL_WAL_OPTIONS = ("--controllers", 1, "--set", "wal.capacity.bytes=64MiB")


def list_led_partitions(cluster, broker_id):
    return [partition for partition, leader_id in cluster.get_leader_ids("wide").items() if leader_id == broker_id]


def add_groups(cluster, group_counts):
    """Commits 40 KB for each of group_counts[broker_id] groups."""
    for broker_id, remaining_count in enumerate(group_counts):
        connection = BrokerConnection(cluster, broker_id)
        for index in range(1000):
            if remaining_count and commit_offsets(connection, f"group-{broker_id}-{index}", 0) == {0}:
                remaining_count -= 1
        assert remaining_count == 0, f"{broker_id=} has {remaining_count=}"


def produce_rounds(cluster, broker_id, round_count):
    """Sends round_count records to each of the broker's partitions. Returns False once a request has no response in 8 s."""
    partitions, connection = list_led_partitions(cluster, broker_id), BrokerConnection(cluster, broker_id)
    connection.socket.settimeout(8)
    try:
        for start_index in list(range(0, len(partitions), 1000)) * round_count:
            connection.produce_batch("wide", partitions[start_index:start_index + 1000], encode_plain_batch())
            time.sleep(0.02)
    except TimeoutError:
        return False
    return True


def get_wal_usage(cluster, broker_id):
    used_bytes, capacity_bytes = (get_metric(cluster, f"broker-{broker_id}", f"tidelog_log_wal_{name}_bytes") for name in ("used", "capacity"))
    return used_bytes / capacity_bytes


def kill_beside_backlog(cluster, group_counts, round_count):
    """Leaves 60,000 partitions on two of three brokers, sends records to broker 0 in an outage, and kills broker 1."""
    cluster.create_topic("events", PARTITION_COUNT)
    commit_offset(cluster, "reader", "events", 1)
    cluster.create_topic("wide", 60000)
    cluster.send_signal("broker-2", signal.SIGKILL)
    time.sleep(7)
    add_groups(cluster, group_counts)
    time.sleep(3)
    print_line(f"Before the outage: {cluster.get_status()['problems']}")
    set_store_outage(cluster, True)
    produce_rounds(cluster, 0, round_count)
    time.sleep(2)
    print_line(f"Before the kill: wal_usage={get_wal_usage(cluster, 0):.0%}, {cluster.get_status()['problems']}")
    cluster.send_signal("broker-1", signal.SIGKILL)
    time.sleep(5)
    wait_until(lambda: count_offline_partitions(cluster) == 0, 20, 2)
    print_line(f"excess_bytes={get_excess_bytes(cluster, 0)}, {cluster.describe_status()}")
