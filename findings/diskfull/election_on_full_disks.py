#!/usr/bin/env python3
"""The controllers elect no leader after an election on full disks, although the disks have space again.

Another writer keeps the three disks full for 15 s, during which the leader pauses for 3 s. With --control, the disks are not filled.
CASE=single starts the only controller on a full disk instead.
"""
from disk_support import *


def find_leader_id(cluster):
    lines = [(line, node_id) for node_id in range(3) for line in cluster.search_log(f"controller-{node_id}", "is the leader in term")]
    return max(lines)[1]


def reproduce_missing_leader(cluster, is_control):
    case = os.environ.get("CASE", "pause")
    node_ids = range(1 if case == "single" else 3)
    start_on_small_disks(cluster, len(node_ids))
    cluster.create_topic("events")

    def keep_disks_full(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            for node_id in () if is_control else node_ids:
                fill_disk(cluster, node_id)
            time.sleep(0.02)

    if case == "single":
        cluster.stop_node("controller-0", signal.SIGTERM)
        keep_disks_full(0.1)
        cluster.run_command("up", "--detach", timeout_seconds=15)
    else:
        keep_disks_full(1)
        cluster.send_signal(leader_name := f"controller-{find_leader_id(cluster)}", signal.SIGSTOP)
        keep_disks_full(3)
        cluster.send_signal(leader_name, signal.SIGCONT)
        keep_disks_full(11)
    for node_id in node_ids:
        free_disk(cluster, node_id)
    log_line("The disks have space.")

    def has_created_topic():
        try:
            cluster.create_topic(f"topic-{time.time_ns()}")
            return True
        except KafkaException as error:
            log_line("CreateTopics failed:", error)

    is_serving = bool(wait_until(has_created_topic, 90))
    cluster.run_command("quorum", "status")
    process_ids = [cluster.find_process_id(f"controller-{node_id}") for node_id in node_ids]
    return (HOLDS if is_serving else BUG), f"{is_serving=}, {process_ids=}"


run_reproduction(reproduce_missing_leader)
