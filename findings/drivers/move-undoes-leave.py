#!/usr/bin/env python3
"""drivers-2: a move of the coordinator restores a classic member whose LeaveGroup has succeeded, and its partitions stay unread.

Each group has two default librdkafka members. One closes, DescribeGroups confirms that, and all coordinators move once.
"""
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ElectionType
from pipeline_support import *

TOPIC, OFFSETS_TOPIC, GROUPS, MAX_DELAY_SECONDS = "events", "__consumer_offsets", [f"group-{index}" for index in range(10)], 15


def move_coordinators(cluster, admin, partitions):
    entries = [struct.pack(">i", index) + wire.encode_compact_array([struct.pack(">i", broker_id) for broker_id in broker_ids]) + b"\0"
               for index, partition in partitions.items()
               for broker_ids in [partition.replicas[1:] + partition.replicas[:1] if "--kafka" in sys.argv else [(partition.leader + 1) % 3]]]
    topics = wire.encode_compact_array([wire.encode_compact_string(OFFSETS_TOPIC) + wire.encode_compact_array(entries) + b"\0"])
    with wire.KafkaConnection(cluster.port) as connection:
        connection.call_api(45, 0, struct.pack(">i", 10000) + topics + b"\0", flexible=True)
    if "--kafka" in sys.argv:
        admin.elect_leaders(ElectionType.PREFERRED, [TopicPartition(OFFSETS_TOPIC, index) for index in partitions]).result()


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic(TOPIC, 2)
        admin, closing, assigned_counts, takeover_times = cluster.create_admin(), threading.Event(), {}, {}

        def run_member(group, leaves):
            consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group, "log_level": 0})
            consumer.subscribe([TOPIC])
            while not (leaves and closing.is_set()):
                consumer.poll(0.02)
                assigned_counts[group, leaves] = len(consumer.assignment())
                if closing.is_set() and assigned_counts[group, leaves] == 2:
                    takeover_times.setdefault(group, time.monotonic())
            consumer.close()

        def count_members():
            current_admin = cluster.create_admin()
            return sum(len(future.result().members) for future in current_admin.describe_consumer_groups(GROUPS).values())

        for group in GROUPS:
            for leaves in (False, True):
                threading.Thread(target=run_member, args=[group, leaves], daemon=True).start()
            time.sleep(0.3)
        assert wait_until(lambda: list(assigned_counts.values()) == [1] * 2 * len(GROUPS), 60), "A member has no partition"
        time.sleep(5)
        partitions = admin.list_topics(OFFSETS_TOPIC, timeout=20).topics[OFFSETS_TOPIC].partitions
        start_time = time.monotonic()
        closing.set()
        assert wait_until(lambda: count_members() == len(GROUPS), 10, 0.02), "A member has not left"
        if not is_control:
            move_coordinators(cluster, admin, partitions)
        time.sleep(8)
        restored_count = count_members() - len(GROUPS)
        assert wait_until(lambda: len(takeover_times) == len(GROUPS), 120), "A group has not rebalanced"
        delays_seconds = sorted(round(end_time - start_time, 1) for end_time in takeover_times.values())
        return int(delays_seconds[-1] > MAX_DELAY_SECONDS), f"restored_members={restored_count} delays_seconds={delays_seconds}"


run_script(run_scenario)
