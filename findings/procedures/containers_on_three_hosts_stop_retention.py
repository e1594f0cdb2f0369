#!/usr/bin/env python3
"""One wrong clock of three hosts stops retention, because the two right ones share a vote under the default host.id.

The controller and both brokers each have a host, and broker 1 is CLOCK_OFFSET_DAYS (8) ahead from its start. The topic has LogAppendTime and
retention.ms=5000. --control configures the controller's host.id. The settings only shorten the wait for retention.
Each broker's boot id is a mounted file, as in an LXC or systemd-nspawn container on a machine of its own.
"""
import os
import sys
import time
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from support import BUG, HOLDS, UNKNOWN, Cluster, run_script

SETTINGS = {"flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}


def assign_boot_id(cluster, name):
    boot_id_file, wrapper = cluster.root / f"{name}.boot_id", cluster.root / f"{name}.sh"
    boot_id_file.write_text(f"{uuid.uuid4()}\n")
    wrapper.write_text(f'mount --bind {boot_id_file} /proc/sys/kernel/random/boot_id && exec "$@"\n')
    option = f"--set={name}/launch.prefix="
    previous = next((argument for argument in cluster.up_arguments if str(argument).startswith(option)), option)
    cluster.up_arguments = [argument for argument in cluster.up_arguments if argument != previous]
    cluster.up_arguments.append(f"{option}unshare --mount sh {wrapper} {previous.removeprefix(option)}".strip())


def check_retention(launcher, port, directory, control):
    settings = SETTINGS | ({"controller-0/host.id": "host-c"} if control else {})
    cluster = Cluster(launcher, port, directory, settings, broker_count=2, controller_count=1, fake_clock_nodes=["broker-1"])
    cluster.set_clock_offset("broker-1", int(os.environ.get("CLOCK_OFFSET_DAYS", 8)) * 86400)
    for name in ("broker-0", "broker-1"):
        assign_boot_id(cluster, name)
    with cluster:
        time.sleep(6)  # Every clock has reported.
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        admin, producer, timestamps_ms = AdminClient(config), Producer(config), []
        topic = NewTopic("events", 1, replica_assignment=[[0]], config={"message.timestamp.type": "LogAppendTime", "retention.ms": "5000"})
        admin.create_topics([topic])["events"].result()
        for _ in range(100):
            producer.produce("events", b"value", on_delivery=lambda _, message: timestamps_ms.append(message.timestamp()[1]))
        if producer.flush(20):
            return UNKNOWN, "the records were not stored"
        ahead_seconds = round(max(timestamps_ms) / 1000 - time.time())
        time.sleep(30)
        start_offset, end_offset = Consumer(config | {"group.id": "probe"}).get_watermark_offsets(TopicPartition("events", 0), 20)
        return BUG if start_offset < end_offset or ahead_seconds > 60 else HOLDS, (
            f"LogAppendTime on broker 0 was {ahead_seconds} s ahead, and {start_offset} of {end_offset} records had expired after 30 s")


run_script(check_retention)
