#!/usr/bin/env python3
"""A lossy restore continues at the offset at which an `abandon-wal` after the latest backup has already continued.

With --control, the backup follows the `abandon-wal`.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_reuse(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    cluster.send_records("events", create_values(b"first", 10))
    wal_epoch, _ = find_open_wal(cluster, 0)
    cluster.run_command("restart", "controller", 0, logs=False).check_returncode()  # A new term starts with a backup.
    time.sleep(4)
    cluster.stop_node("broker-0")
    if not wait_until(lambda: "loses" in cluster.run_command("abandon-wal", wal_epoch, logs=False).stdout, 20):
        return UNKNOWN, "The WAL cannot be abandoned."
    cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--force", "--timeout", 1)
    cluster.run_command("restart", "broker", 0).check_returncode()
    before = cluster.send_records("events", create_values(b"before", 1000))
    if is_control:
        cluster.run_command("restart", "controller", 0, logs=False).check_returncode()
        time.sleep(4)
    cluster.stop_node("controller-0")
    cluster.stop_node("broker-0")
    cluster.run_command("down", logs=False)
    cluster.delete_mirror_volumes(2)
    cluster.restore_controller("--accept-data-loss").check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    after = cluster.send_records("events", create_values(b"after", 1000))
    if len(before) != 1000 or len(after) != 1000:
        return UNKNOWN, f"{len(before)} and {len(after)} records were acknowledged."
    reused_count = len(before.keys() & after.keys())
    return (BUG if reused_count else HOLDS), f"{reused_count} of 1000 offsets were assigned twice. First offsets: {min(before)} and {min(after)}."


run_reproduction(reproduce_reuse)
