#!/usr/bin/env python3
"""After a bucket's move, controller 1 and broker 1 still name the original. While that controller leads, the current bucket is unavailable for 15 s.

--control omits the outage.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def elect_leader(cluster, controller_ids):
    """Pauses each other leader until one of `controller_ids` leads."""
    for _ in range(15):
        leader_id = int(re.search(r"Controller (\d) at \S+: leader", cluster.run_command("quorum", "status", "--wait", logs=False).stdout)[1])
        if leader_id in controller_ids:
            return
        cluster.send_signal(f"controller-{leader_id}", signal.SIGSTOP)
        time.sleep(2)
        cluster.send_signal(f"controller-{leader_id}", signal.SIGCONT)
    raise RuntimeError(f"None of controller_ids={controller_ids} became the leader")


def reproduce_loss(cluster, is_control):
    cluster.start_cluster(broker_count=2, settings={"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "balancer.enabled": "false"})
    cluster.create_topic("events")
    cluster.run_command("down", logs=False)
    store_directory, original_directory = cluster.get_node_directory("object-service-0") / "data", cluster.root_directory / "original-store"
    store_directory.rename(original_directory)
    shutil.copytree(original_directory, store_directory)
    original_port = cluster.port + 68
    cluster.start_extra_node("object-service", "original-store", "object-service-0", {
        "data.directory": original_directory, "object.port": original_port, "rpc.port": original_port + 1, "http.port": original_port + 2})
    outdated_nodes = ["broker-1", "controller-1"]
    options = [f"--set={node}/object.endpoints=http://127.0.0.1:{original_port}" for node in outdated_nodes]
    cluster.run_command("up", "--detach", *options, logs=False).check_returncode()
    elect_leader(cluster, [0, 2])
    cluster.run_command("move", "events", 0, 0).check_returncode()
    acknowledged = cluster.send_records("events", create_values(b"first", 10))
    time.sleep(4)  # Exceeds flush.interval.ms.
    elect_leader(cluster, [1])
    cluster.run_command("move", "events", 0, 1).check_returncode()
    acknowledged |= cluster.send_records("events", create_values(b"record", 990))
    time.sleep(6)
    cluster.run_command("status", "--check")
    if not is_control:
        cluster.run_command("fault", "object-service", "--probability=unavailable=1").check_returncode()
    time.sleep(15)
    cluster.run_command("fault", "object-service", "--probability=unavailable=0").check_returncode()
    time.sleep(8)
    status_code = cluster.run_command("status", "--check").returncode
    cluster.run_command("drain", 1, "--timeout", 15)
    stored, _ = cluster.read_partition("events", timeout_seconds=10)
    cluster.run_command("history", "verify")
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_count = count_missing(acknowledged, stored)
    return (BUG if missing_count else HOLDS), (
        f"{missing_count} of 1000 acknowledged records are unreadable. Before the drain, `status --check` exited with {status_code}.")


run_reproduction(reproduce_loss)
