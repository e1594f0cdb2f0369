#!/usr/bin/env python3
"""A broker that has reported its own WAL as corrupt keeps appending to it. The control damages no frame."""
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

SETTINGS = {"memory.bytes": "2GiB", "wal.capacity.bytes": "256MiB", "cache.hot.bytes": "16MiB", "flush.interval.ms": 2000, "balancer.enabled": "false"}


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
    with Cluster(SETTINGS, broker_count=2) as cluster:
        cluster.create_topic("events", 4)
        partitions = cluster.admin.list_topics("events", 20).topics["events"].partitions
        owner_id = partitions[0].leader
        other_index = next(index for index in partitions if index and partitions[index].leader == owner_id)
        producer, content = cluster.create_producer(), os.urandom(64)
        cluster.run_command("fault", "object-service", "--probability=unavailable=1").check_returncode()
        for value in [content] + [os.urandom(500_000) for _ in range(40)] + [content[::-1]] + [os.urandom(500_000) for _ in range(80)]:
            send_record(producer, "events", None, value)
        if not IS_CONTROL:
            damage_volume(cluster, content[::-1])
        cluster.run_command("fault", "object-service", "--probability=unavailable=0").check_returncode()
        if not IS_CONTROL:
            wait_until(lambda: "WAL_CORRUPT" in str(cluster.get_status()), 60, "the report of the damage")
            print_event(cluster.get_status()["problems"])
        time.sleep(10)
        offsets = [send_record(producer, "events", None, f"later-{index}", other_index) for index in range(100)]
        time.sleep(10)
        cluster.send_signal(f"broker-{owner_id}", signal.SIGKILL)
        time.sleep(6)
        if not IS_CONTROL:
            wal_epoch = cluster.read_log(f"broker-{owner_id}").split("Opening Wal[walEpoch=")[1].split(",")[0]
            result = cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--force")
            print_event(result.stdout, result.stderr)
            result.check_returncode()
            time.sleep(5)
        record_count = len(cluster.read_partition("events", other_index))
        return record_count < len(offsets), f"record_count={record_count} of {len(offsets)} remain in a partition that was first written 10 s after the outage or the report"


run_scenario(reproduce_bug)
