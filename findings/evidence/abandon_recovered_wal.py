#!/usr/bin/env python3
"""During an object store outage, a broker is killed and recovered, and its volume is then lost. `abandon-wal --confirm` follows.

--control omits the command, and shows whether the recoverer could still upload the records.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_loss(cluster, is_control):
    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    cluster.run_command("move", "events", 0, 1).check_returncode()
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False).check_returncode()
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    wal_epoch, volume_id = find_open_wal(cluster, 1)
    cluster.stop_node("broker-1")
    time.sleep(6)
    cluster.stop_node("volume-service-0")
    for suffix in (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
    log_line(f"readable_count={len(cluster.read_partition('events', timeout_seconds=10)[0])}")
    if not is_control:
        cluster.run_command("abandon-wal", wal_epoch, "--confirm")
    cluster.run_command("fault", "object-service", "--unavailable", "false", logs=False).check_returncode()
    wait_until(lambda: "Every WAL" in cluster.run_command("abandon-wal", logs=False).stdout, 20)
    missing_count = count_missing(acknowledged, cluster.read_partition("events", timeout_seconds=10)[0])
    return (BUG if missing_count else HOLDS), f"{missing_count} of {len(acknowledged)} acknowledged records are lost."


run_reproduction(reproduce_loss)
