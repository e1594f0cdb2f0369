#!/usr/bin/env python3
"""`finish-upgrade` succeeds although a node runs the previous release.

OLD_LAUNCHER is the launcher of 8f42828f. By default, the node is a broker that is paused during the command. With NODE=controller,
it is a follower that the command's controller.addresses omits. --control has neither the pause nor the omission.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_activation(cluster, is_control):
    new_launcher, role = cluster.launcher, os.environ.get("NODE", "broker")
    cluster.launcher = os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(broker_count=2, controller_count=3 if role == "controller" else 1, settings={"broker/memory.bytes": "1536MiB"})
    cluster.launcher = new_launcher
    for upgraded_role in ("volume-service", "controller", "broker"):
        cluster.run_command("restart", upgraded_role, "--all", logs=False).check_returncode()
    leader_id, leader_address = re.search(r"Controller (\d) at (\S+): leader", cluster.run_command("quorum", "status").stdout).groups()
    node_id = 1 if role == "broker" else (int(leader_id) + 1) % 3
    node_name = f"{role}-{node_id}"
    cluster.launcher = os.environ["OLD_LAUNCHER"]
    cluster.run_command("restart", role, node_id).check_returncode()
    cluster.launcher = new_launcher
    if role == "broker" and not is_control:
        cluster.send_signal(node_name, signal.SIGSTOP)
        time.sleep(2.5)
    overrides = {"controller.addresses": leader_address} if role == "controller" and not is_control else {}
    result = run_program([new_launcher, "finish-upgrade", "--config", cluster.write_settings("command", "broker-0", overrides)])
    log_line(result.stdout)
    cluster.send_signal(node_name, signal.SIGCONT)
    time.sleep(6)
    log_line(*cluster.search_log(node_name, "supports only")[:2])
    cluster.run_command("quorum", "status")
    cluster.run_command("status", "--check")
    return (HOLDS if result.returncode else BUG), (
        f"finish-upgrade exited with {result.returncode}. {node_name} of the previous release is running: {bool(cluster.find_process_id(node_name))}.")


run_reproduction(reproduce_activation)
