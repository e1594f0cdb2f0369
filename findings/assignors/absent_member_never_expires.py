#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# After a move of the coordinator, a static Java member stops, and a consumer with only the group's second assignor joins.
# The stopped member must expire. --control omits the move.
import os

from member_support import SCRIPT_DIRECTORY
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, run_scenario


def run_test():
    os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster:
        cluster.create_topic("events", 6)
        outcome = run_command(*create_java_command(SCRIPT_DIRECTORY / "AbsentStaticMember.java", cluster.bootstrap, IS_CONTROL), timeout=360).strip()
    assert outcome.startswith(("FAILED", "PASSED")), outcome
    return outcome.startswith("FAILED"), outcome


run_scenario(run_test)
