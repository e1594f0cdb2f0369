#!/usr/bin/env python3
"""Without --force, `abandon-wal` must refuse a WAL whose records can still be recovered.

During an object store outage, a live broker's volume is deleted, and its RETIRED WAL is abandoned. --control omits the command.
With WRONG_SETTINGS=1, the broker is killed instead, its volume stays, and the command gets wrong lists of volume services.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_loss(cluster, is_control):
    has_wrong_settings = "WRONG_SETTINGS" in os.environ
    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB"}, ["--volume-services", 2] if has_wrong_settings else [])
    cluster.create_topic("events")
    cluster.run_command("move", "events", 0, 1).check_returncode()
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False).check_returncode()
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    wal_epoch, volume_id = find_open_wal(cluster, 1)
    if has_wrong_settings:
        cluster.stop_node("broker-1")
        time.sleep(3)
        first, second = (f"127.0.0.1:{cluster.port + offset}" for offset in (33, 37))
        for addresses in ([first, second], [second, first], [first], [second], [first, first], [second, second]):
            settings_path = cluster.write_settings("command", "controller-0", {"volume.service.addresses": ",".join(addresses)})
            log_line(addresses, run_program([cluster.launcher, "abandon-wal", wal_epoch, "--confirm", "--config", settings_path]).stdout[-400:])
    else:
        cluster.stop_node("volume-service-0")
        for suffix in (".state", ".data"):
            (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
        cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
        acknowledged |= cluster.send_records("events", create_values(b"later", 10))
        cluster.run_command("abandon-wal")
        log_line(f"readable_count={len(cluster.read_partition('events')[0])}")
        if not is_control:
            cluster.run_command("abandon-wal", wal_epoch, "--confirm")
    cluster.run_command("fault", "object-service", "--unavailable", "false", logs=False).check_returncode()
    wait_until(lambda: "Every WAL" in cluster.run_command("abandon-wal", logs=False).stdout, 30)
    missing_count = count_missing(acknowledged, cluster.read_partition("events")[0])
    return (BUG if missing_count else HOLDS), f"{missing_count} of {len(acknowledged)} acknowledged records are lost."


run_reproduction(reproduce_loss)
