#!/usr/bin/env python3
"""A broker and its volume are lost after its partition has moved and before its upload. `status --check` must report the unreadable records.

The broker is started again. With FAULT=read-error, the volume is kept and only fails its reads. --control kills only the broker.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def check_status(cluster, is_control):
    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    cluster.run_command("move", "events", 0, 1).check_returncode()
    _, volume_id = find_open_wal(cluster, 1)
    acknowledged = cluster.send_records("events", create_values(b"earlier", 1000))
    cluster.run_command("move", "events", 0, 0).check_returncode()
    if not is_control and "FAULT" in os.environ:
        cluster.run_command("fault", "volume-service", "--scope", volume_id, "--probability", os.environ["FAULT"] + "=1").check_returncode()
    elif not is_control:
        cluster.stop_node("volume-service-0")
        for suffix in (".state", ".data"):
            (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.stop_node("broker-1")
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    acknowledged |= cluster.send_records("events", create_values(b"later", 1000))
    time.sleep(int(os.environ.get("WAIT_SECONDS", 45)))
    missing_count = count_missing(acknowledged, cluster.read_partition("events", timeout_seconds=10)[0])
    cluster.run_command("abandon-wal")
    cluster.run_command("history", "verify")
    exit_code = cluster.run_command("status", "--check").returncode
    return (BUG if missing_count and not exit_code else HOLDS), (
        f"A consumer did not receive {missing_count} of {len(acknowledged)} acknowledged records, and `status --check` exited with {exit_code}.")


run_reproduction(check_status)
