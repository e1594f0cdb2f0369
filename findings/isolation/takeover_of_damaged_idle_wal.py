#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# One bit of an idle WAL is inverted, and its owner is killed. Records that the successor acknowledges must survive abandon-wal,
# and the damaged record must not be served. With --control, no bit is inverted.
import os
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
import signal

from support import IS_CONTROL, Cluster, TopicPartition, print_event, run_scenario, send_record, wait_until


def damage_volume(cluster, content):
    for path in cluster.directory.glob("nodes/volume-service-*/**/*"):
        position = path.read_bytes().find(content) if path.is_file() else -1
        if position >= 0:
            with open(path, "r+b") as volume:
                os.pwrite(volume.fileno(), bytes([content[0] ^ 1]), position)
                os.fsync(volume.fileno())
            return
    raise RuntimeError("No volume has the record")


def run_test():
    settings = {"memory.bytes": "2GiB", "wal.capacity.bytes": "256MiB", "flush.interval.ms": 60000, "balancer.enabled": "false"}
    with Cluster(settings, broker_count=2) as cluster:
        cluster.create_topic("events")
        owner = f"broker-{cluster.admin.list_topics('events', 20).topics['events'].partitions[0].leader}"
        producer, content = cluster.create_producer(), os.urandom(64)
        for value in [b"earlier"] * 3 + [content] + [b"earlier"] * 3:
            send_record(producer, "events", None, value)
        time.sleep(7)
        if not IS_CONTROL:
            damage_volume(cluster, content)
        cluster.send_signal(owner, signal.SIGKILL)
        offsets = []
        try:
            producer = cluster.create_producer({"message.timeout.ms": 10000})
            for _ in range(20):
                offsets.append(send_record(producer, "events", None, b"later"))
                time.sleep(0.3)
        except RuntimeError as error:
            print_event(error)
        if not IS_CONTROL:
            wait_until(lambda: "WAL_CORRUPT" in str(cluster.get_status()), 40, "the report of the damage")
            wal_epoch = cluster.read_log(owner).split("Opening Wal[walEpoch=")[1].split(",")[0]
            result = cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--force")
            print_event(result.stdout, result.stderr)
            result.check_returncode()
        offsets.append(send_record(cluster.create_producer(), "events", None, b"later"))
        received = {}
        for start_offset in (-2, offsets[0]):
            consumer = cluster.create_consumer()
            consumer.assign([TopicPartition("events", 0, start_offset)])
            received.update({message.offset(): message.value() for message in consumer.consume(100, 5) if not message.error()})
        missing_offsets = set(offsets) - set(received)
        has_damage = bool(set(received.values()) - {b"earlier", b"later", content})
        return bool(missing_offsets) or has_damage, f"acknowledged {offsets=}, {missing_offsets=}, {has_damage=}"


run_scenario(run_test)
