#!/usr/bin/env python3
"""Writes to all partitions after a broker has left its corrupt WAL, and checks uploads and abandon-wal. The control damages no frame."""
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

SETTINGS = {"broker/memory.bytes": "2GiB", "wal.capacity.bytes": "256MiB", "cache.hot.bytes": "16MiB", "flush.interval.ms": 2000, "balancer.enabled": "false"}
PARTITION_COUNT = 4


def damage_volume(cluster, content):
    """Inverts one bit of content in the volume service's files."""
    for path in cluster.directory.glob("nodes/volume-service-*/**/*"):
        position = path.read_bytes().find(content) if path.is_file() else -1
        if position >= 0:
            with open(path, "r+b") as volume:
                os.pwrite(volume.fileno(), bytes([content[0] ^ 1]), position)
                os.fsync(volume.fileno())
            return
    raise RuntimeError("No volume has the record")


def reproduce_bug():
    with Cluster(SETTINGS, broker_count=int(os.environ.get("BROKER_COUNT", 2))) as cluster:
        def get_leader_ids():
            return {index: partition.leader for index, partition in cluster.admin.list_topics("events", 20).topics["events"].partitions.items()}

        cluster.create_topic("events", PARTITION_COUNT)
        leader_ids = get_leader_ids()
        healthy_index = next((index for index in leader_ids if leader_ids[index] != leader_ids[0]), 1)
        producer, content = cluster.create_producer({"message.timeout.ms": 20000}), os.urandom(64)
        cluster.run_command("fault", "object-service", "--probability=unavailable=1").check_returncode()
        for value in [content] + [os.urandom(500_000) for _ in range(40)] + [content[::-1]] + [os.urandom(500_000) for _ in range(80)]:
            send_record(producer, "events", None, value)
        if not IS_CONTROL:
            damage_volume(cluster, content[::-1])
        cluster.run_command("fault", "object-service", "--probability=unavailable=0").check_returncode()
        if not IS_CONTROL:
            wait_until(lambda: "WAL_CORRUPT" in str(cluster.get_status()), 60, "the report of the damage")
        time.sleep(8)
        print_event(f"The leaders were {leader_ids} and are {get_leader_ids()}")
        acknowledged = {index: [send_record(producer, "events", None, "later", index) for _ in range(10)] for index in leader_ids}
        sent_count = 0
        try:
            while sent_count < 700:
                send_record(producer, "events", None, os.urandom(500_000), healthy_index)
                sent_count += 1
        except RuntimeError as error:
            print_event(error)
        print_event(f"sent_count={sent_count}", cluster.get_status()["problems"], cluster.run_command("inspect-wal").stdout)
        if not IS_CONTROL:
            wal_epoch = cluster.read_log(f"broker-{leader_ids[0]}").split("Opening Wal[walEpoch=")[1].split(",")[0]
            result = cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--force")
            print_event(result.stdout, result.stderr)
            time.sleep(10)
            print_event(cluster.get_status()["problems"], cluster.run_command("inspect-wal").stdout)
        missing_counts = {index: len(set(offsets) - {record[0] for record in cluster.read_partition("events", index)}) for index, offsets in acknowledged.items()}
        return sent_count < 700 or any(missing_counts.values()), f"a partition of another WAL accepted sent_count={sent_count} of 700 records; missing_counts={missing_counts}"


run_scenario(reproduce_bug)
