#!/usr/bin/env python3
"""One wrong clock of two deletes all records if its machine's containers have their own boot ids, as under LXC and systemd-nspawn.

One machine has the controller and broker 0, and restarts 8 days ahead. The other has broker 1. --control gives the first machine one boot id.
A run takes 12 minutes, because expiry follows a forward step after 5 to 10. The settings only shorten the wait for retention.
"""
import signal
import sys
import time
import uuid
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import Consumer, Producer, TopicPartition
from support import BUG, HOLDS, UNKNOWN, Cluster, ProtocolClient, run_script

FAST_NODES = ["controller-0", "broker-0"]
SETTINGS = {"flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}


def check_retention(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, SETTINGS, broker_count=2, controller_count=1, fake_clock_nodes=FAST_NODES)
    machine_boot_id = uuid.uuid4()
    for name in FAST_NODES:
        boot_id_file, wrapper, option = cluster.root / f"{name}.boot_id", cluster.root / f"{name}.sh", f"--set={name}/launch.prefix="
        boot_id_file.write_text(f"{machine_boot_id if control else uuid.uuid4()}\n")
        wrapper.write_text(f'mount --bind {boot_id_file} /proc/sys/kernel/random/boot_id && exec "$@"\n')
        cluster.up_arguments = [str(argument).replace(option, f"{option}unshare --mount sh {wrapper} ") for argument in cluster.up_arguments]
    with cluster:
        ProtocolClient([cluster.broker_addresses[1]]).create_topic("events")
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        producer = Producer(config)
        for _ in range(100):
            producer.produce("events", b"value")
        if producer.flush(20):
            return UNKNOWN, "the records were not stored"
        time.sleep(6)  # Every clock has reported.
        for name in FAST_NODES:
            cluster.send_signal(name, signal.SIGKILL)
            cluster.set_clock_offset(name, 8 * 86400)
        time.sleep(1)
        for role in ("controller", "broker"):
            cluster.require_command("restart", role, 0)
        time.sleep(650)
        start_offset, end_offset = Consumer(config | {"group.id": "probe"}).get_watermark_offsets(TopicPartition("events", 0), 20)
        print(*cluster.find_log_lines("The clock of")[-2:], sep="\n")
        return BUG if start_offset else HOLDS, f"{start_offset} of {end_offset} records with a retention of 7 days were deleted"


run_script(check_retention)
