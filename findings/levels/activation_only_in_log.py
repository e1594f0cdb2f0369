#!/usr/bin/env python3
"""Kills all controllers right after `finish-upgrade`, so that only their logs and the mirror have the activation.

All three then start with 8f42828f, which also runs `quorum restore`. Both must fail and leave the cluster recoverable.
--control omits `finish-upgrade`, and both must succeed.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

CONTROLLER_NAMES = [f"controller-{node_id}" for node_id in range(3)]


def check_refusals(cluster, is_control):
    def start_controllers(launcher):
        starts = [subprocess.Popen([launcher, "restart", "controller", str(node_id), "--timeout", "30", "--dir", cluster.directory],
                                   stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for node_id in range(3)]
        return [start.wait() for start in starts]

    def kill_controllers():
        for name in CONTROLLER_NAMES:
            cluster.send_signal(name, signal.SIGKILL)
        for name in CONTROLLER_NAMES:
            cluster.stop_node(name)

    new_launcher, violations = cluster.launcher, []
    old_launcher = cluster.launcher = str(Path(new_launcher).resolve().parent / ".tools/rolling-release/tidelog")
    cluster.start_cluster(1, 3, {"broker/memory.bytes": "1536MiB"})
    cluster.launcher = new_launcher
    for role in ("volume-service", "broker", "controller"):
        cluster.run_command("restart", role, "--all", logs=False).check_returncode()
    if not is_control:
        cluster.run_command("finish-upgrade").check_returncode()
    cluster.create_topic("orders")
    acknowledged = cluster.send_records("orders", [b"%d" % index for index in range(100)])
    kill_controllers()
    log_line("exit_codes =", start_controllers(old_launcher))
    if (cluster.run_command("quorum", "status", *["--wait"] * is_control).returncode == 0) != is_control:
        violations.append("Start of the previous release")
    log_line([(bool(cluster.find_process_id(name)), cluster.search_log(name, "no variant|supports only")[-1:]) for name in CONTROLLER_NAMES])
    kill_controllers()
    cluster.launcher = old_launcher
    for index, options in enumerate(((), ("--accept-data-loss",))):
        result = cluster.run_command("quorum", "restore", "--into", cluster.root_directory / f"restore-{index}", *options, timeout_seconds=60)
        if (result.returncode == 0) != is_control:
            violations.append(f"Restore with {options=}")
    cluster.launcher = new_launcher
    if is_control or "RESTORE" in os.environ:
        for name in CONTROLLER_NAMES:
            cluster.clear_data_directory(name)
        cluster.restore_controller().check_returncode()
    start_controllers(new_launcher)
    if cluster.run_command("quorum", "status", "--wait").returncode:
        violations.append("Start of this release")
    cluster.create_topic("payments")
    if len(acknowledged) != 100 or count_missing(acknowledged, cluster.read_partition("orders")[0]):
        violations.append("Missing records")
    cluster.launcher = old_launcher
    if (cluster.run_command("restart", "broker", 0, "--timeout", 40).returncode == 0) != is_control:
        violations.append("Broker of the previous release")
    cluster.launcher = new_launcher
    return BUG if violations else HOLDS, f"{violations=}"


run_reproduction(check_refusals)
