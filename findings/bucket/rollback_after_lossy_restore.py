#!/usr/bin/env python3
"""After a lossy restore, a node of the previous release loses the acknowledged records of an added partition.

OLD_LAUNCHER is the launcher of 8f42828f. ROLES (controller,broker by default, or broker) selects the nodes that return to it.
They may refuse to serve if they name the feature level and acknowledge nothing. With --control, they restart with the current release.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *
from confluent_kafka.admin import NewPartitions

LEVEL_REFUSAL = "but this release supports only"


def reproduce_rollback(cluster, is_control):
    new_launcher, old_launcher, roles = cluster.launcher, os.environ["OLD_LAUNCHER"], os.environ.get("ROLES", "controller,broker").split(",")
    cluster.launcher = old_launcher
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    cluster.run_command("down", logs=False)
    cluster.launcher = new_launcher
    cluster.delete_mirror_volumes(1)
    cluster.restore_controller("--accept-data-loss").check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()

    admin = cluster.create_admin()
    admin.create_partitions([NewPartitions("events", 2)], operation_timeout=30)["events"].result()
    acknowledged = cluster.send_records("events", create_values(b"record", 1000), partition=1)
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_counts = []
    for cluster.launcher in (new_launcher if is_control else old_launcher, new_launcher):
        for role in roles:
            cluster.stop_node(role + "-0")
        for role in roles:
            cluster.run_command("restart", role, 0, "--timeout", 20)
        later = cluster.send_records("events", create_values(b"later", 10), partition=1, timeout_seconds=6)
        stored, reached_end = cluster.read_partition("events", 1, 6)
        acknowledged |= later
        is_refused = cluster.launcher != new_launcher and not (later or stored or reached_end) and any(
            cluster.search_log(role + "-0", LEVEL_REFUSAL) for role in roles)
        missing_counts.append(0 if is_refused else count_missing(acknowledged, stored))
        log_line(f"next_offset={min(later, default=None)}, missing_count={missing_counts[-1]}, reached_end={reached_end}, is_refused={is_refused}")
        cluster.run_command("status", "--check")
    halt_count = len(cluster.search_log("broker-0", "Halting after")) - len(cluster.search_log("broker-0", LEVEL_REFUSAL))
    return (BUG if any(missing_counts) or halt_count > 0 else HOLDS), (
        f"{missing_counts[0]} acknowledged records are unreadable after the rollback, and {missing_counts[1]} after the next upgrade. "
        f"The broker halted {max(halt_count, 0)} times for another cause.")


run_reproduction(reproduce_rollback)
