#!/usr/bin/env python3
"""After a lossy restore, a node of the previous release loses the acknowledged records of an added partition.

OLD_LAUNCHER is the launcher of 8f42828f. ROLE (broker or controller) selects the node that returns to it.
With --control, that node restarts with the current release.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *
from confluent_kafka.admin import NewPartitions


def reproduce_rollback(cluster, is_control):
    new_launcher, old_launcher, role = cluster.launcher, os.environ["OLD_LAUNCHER"], os.environ.get("ROLE", "broker")
    cluster.launcher = old_launcher
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000})
    cluster.create_topic("events")
    cluster.run_command("down", logs=False)
    cluster.launcher = new_launcher
    cluster.delete_mirror_volumes(1)
    cluster.restore_controller("--accept-data-loss").check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()

    cluster.launcher = new_launcher if is_control else old_launcher
    cluster.stop_node(role + "-0")
    cluster.run_command("restart", role, 0).check_returncode()
    cluster.launcher = new_launcher
    admin = cluster.create_admin()
    admin.create_partitions([NewPartitions("events", 2)], operation_timeout=30)["events"].result()
    acknowledged = cluster.send_records("events", create_values(b"record", 1000), partition=1, timeout_seconds=20)
    log_line("Acknowledged:", len(acknowledged), "from offset", min(acknowledged, default=None))
    time.sleep(5)  # Exceeds flush.interval.ms.
    log_line("Missing before the upgrade:", count_missing(acknowledged, cluster.read_partition("events", 1, 8)[0]))
    cluster.run_command("status", "--check")
    cluster.stop_node(role + "-0")
    cluster.run_command("restart", role, 0, "--timeout", 30)
    if role != "broker":
        cluster.stop_node("broker-0")
        cluster.run_command("restart", "broker", 0, "--timeout", 30)
    stored, reached_end = cluster.read_partition("events", 1, 15)
    status_code = cluster.run_command("status", "--check").returncode
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_count = count_missing(acknowledged, stored)
    return (BUG if missing_count else HOLDS), (
        f"{missing_count} of 1000 acknowledged records are missing. reached_end={reached_end}, `status --check` exited with {status_code}.")


run_reproduction(reproduce_rollback)
