#!/usr/bin/env python3
"""Starts controllers, a broker and a restore of 8f42828f in a cluster at feature level 1. Each must stop, and no record may be lost.

The cluster is upgraded from 8f42828f, or created by LAUNCHER with NEW_CLUSTER=1. --control uses LAUNCHER for those starts, which must then run.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

CONTROLLER_NAMES = [f"controller-{node_id}" for node_id in range(3)]


def check_refusals(cluster, is_control):
    new_launcher, violations, acknowledged = cluster.launcher, [], {}
    old_launcher = str(Path(new_launcher).resolve().parent / ".tools/rolling-release/tidelog")
    tested_launcher = new_launcher if is_control else old_launcher

    def run_tested_release(*arguments):
        cluster.launcher = tested_launcher
        result = cluster.run_command(*arguments, timeout_seconds=60)
        cluster.launcher = new_launcher
        return result

    def check_service(label):
        if cluster.run_command("quorum", "status", "--wait").returncode:
            violations.append(f"{label}: no quorum")
        topic = f"topic-{len(acknowledged)}"
        cluster.create_topic(topic)
        acknowledged[topic] = cluster.send_records(topic, [b"%d" % index for index in range(100)])
        if len(acknowledged[topic]) != 100:
            violations.append(f"{label}: unacknowledged records")

    def start_tested_nodes(label, role, node_ids, clears_data=False):
        for node_id in node_ids:
            cluster.stop_node(f"{role}-{node_id}")
            if clears_data:
                cluster.clear_data_directory(f"{role}-{node_id}")
        cluster.launcher = tested_launcher
        starts = [subprocess.Popen([tested_launcher, "restart", role, str(node_id), "--timeout", "25", "--dir", cluster.directory],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for node_id in node_ids]
        exit_codes = [start.wait() for start in starts]
        cluster.launcher = new_launcher
        time.sleep(3)
        running_ids = [node_id for node_id in node_ids if cluster.find_process_id(f"{role}-{node_id}")]
        log_line(label, f"{exit_codes=} {running_ids=}", cluster.search_log(f"{role}-{node_ids[0]}", "no variant|supports only")[-1:])
        if running_ids != (node_ids if is_control else []):
            violations.append(f"{label}: {running_ids=}")
        for node_id in node_ids:
            cluster.stop_node(f"{role}-{node_id}")
        starts = [subprocess.Popen([new_launcher, "restart", role, str(node_id), "--dir", cluster.directory], stdout=subprocess.DEVNULL) for node_id in node_ids]
        for start in starts:
            start.wait()
        check_service(label)

    is_new_cluster = "NEW_CLUSTER" in os.environ
    cluster.launcher = new_launcher if is_new_cluster else old_launcher
    cluster.start_cluster(2, 3, {"broker/memory.bytes": "1536MiB"})
    cluster.launcher = new_launcher
    if not is_new_cluster:
        for role in ("volume-service", "controller", "broker"):
            cluster.run_command("restart", role, "--all", logs=False).check_returncode()
        cluster.run_command("finish-upgrade").check_returncode()
    check_service("Start")
    start_tested_nodes("Killed controller", "controller", [0])
    start_tested_nodes("Empty controller", "controller", [1], clears_data=True)
    start_tested_nodes("Killed broker", "broker", [0])
    for name in CONTROLLER_NAMES:
        cluster.stop_node(name)
        cluster.clear_data_directory(name)
    for options in ((), ("--accept-data-loss",)):
        cluster.clear_data_directory("controller-0")
        result = run_tested_release("quorum", "restore", "--into", cluster.get_node_directory("controller-0") / "data", *options)
        if result.returncode != (0 if is_control else 1):
            violations.append(f"Restore with {options=}: exit_code={result.returncode}")
    cluster.restore_controller().check_returncode()
    starts = [subprocess.Popen([new_launcher, "restart", "controller", str(node_id), "--dir", cluster.directory]) for node_id in range(3)]
    for start in starts:
        start.wait()
    check_service("Restore")
    start_tested_nodes("Restored controller", "controller", [2])
    violations += [topic for topic, values in acknowledged.items() if count_missing(values, cluster.read_partition(topic)[0])]
    return BUG if violations else HOLDS, f"{violations=}"


run_reproduction(check_refusals)
