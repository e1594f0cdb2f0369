#!/usr/bin/env python3
"""After `finish-upgrade`, a controller of OLD_LAUNCHER (8f42828f) starts, skips the activation and leads at feature level 0.

The controller's upgraded process is killed. --control sends it SIGTERM, on which it stores a snapshot that the previous release refuses.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def check_rollback(cluster, is_control):
    new_launcher = cluster.launcher
    old_launcher = os.environ.get("OLD_LAUNCHER") or str(Path(new_launcher).resolve().parent / ".tools/rolling-release/tidelog")
    cluster.launcher = old_launcher
    cluster.start_cluster(1, 3, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("orders")
    cluster.launcher = new_launcher
    for role in ("volume-service", "controller", "broker"):
        cluster.run_command("restart", role, "--all", logs=False).check_returncode()
    cluster.run_command("finish-upgrade").check_returncode()
    cluster.create_topic("payments")
    cluster.stop_node("controller-0", signal.SIGTERM if is_control else signal.SIGKILL)
    cluster.launcher = old_launcher
    restart = cluster.run_command("restart", "controller", 0, "--timeout", 40)
    cluster.launcher = new_launcher
    time.sleep(5)
    if restart.returncode or not cluster.find_process_id("controller-0"):
        return HOLDS, "The controller of the previous release stopped"
    log_line(cluster.search_log("controller-0", "rolled back")[-1:])
    checks = [cluster.run_command(*arguments).returncode for arguments in (("quorum", "status", "--wait"), ("status", "--check"), ("finish-upgrade",))]
    for _ in range(15):
        leader_id = re.search(r"Controller (\d) .*: leader", cluster.run_command("quorum", "status", "--wait", logs=False).stdout).group(1)
        if leader_id == "0":
            break
        cluster.run_command("restart", "controller", leader_id, logs=False).check_returncode()
    level_check = cluster.run_command("finish-upgrade")
    cluster.launcher = old_launcher
    broker_restart = cluster.run_command("restart", "broker", 0, "--timeout", 40)
    cluster.launcher = new_launcher
    return BUG, (f"The controller of the previous release runs after finish-upgrade. The exit codes of quorum status, status --check and finish-upgrade are {checks}. "
                 f"With leader_id={leader_id}, finish-upgrade exits with {level_check.returncode}, and the start of an old broker with {broker_restart.returncode}")


run_reproduction(check_rollback)
