#!/usr/bin/env python3
"""Upgrades one controller after another from OLD_LAUNCHER. Each upgraded one leads while a new broker makes its first upload."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def elect_leader(cluster, controller_ids):
    for _ in range(15):
        leader_id = int(re.search(r"Controller (\d) at \S+: leader", cluster.run_command("quorum", "status", "--wait", logs=False).stdout)[1])
        if leader_id in controller_ids:
            return
        cluster.send_signal(f"controller-{leader_id}", signal.SIGSTOP)
        time.sleep(2)
        cluster.send_signal(f"controller-{leader_id}", signal.SIGCONT)
    raise RuntimeError(f"None of controller_ids={controller_ids} became the leader")


def check_upgrade(cluster, _):
    new_launcher, cluster.launcher, problems = cluster.launcher, os.environ["OLD_LAUNCHER"], []
    cluster.start_cluster(broker_count=1, settings={"broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000})
    cluster.create_topic("events")
    cluster.launcher = new_launcher
    for node_id in range(3):
        cluster.run_command("restart", "controller", node_id).check_returncode()
        elect_leader(cluster, range(node_id + 1))
        cluster.run_command("restart", "broker", 0).check_returncode()
        value = os.urandom(32)
        cluster.send_records("events", [value])
        if not wait_until(lambda: cluster.is_in_bucket(value), 20):
            problems.append(f"No upload after node_id={node_id}")
        for launcher in (new_launcher, os.environ["OLD_LAUNCHER"]):
            for command in (("quorum", "status"), ("status", "--check")):
                if (result := run_program([launcher, *command, "--dir", cluster.directory])).returncode:
                    problems.append(f"node_id={node_id}, launcher={launcher}: {result.stdout}")
    return (BUG if problems else HOLDS), f"problems={problems}"


run_reproduction(check_upgrade)
