#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# expiries-1: a static member sends heartbeats for 7 s, stops without a commit, and restarts just after its session has expired.
# The coordinator moves before the leader's SyncGroup. --control omits the move.
import os
import shutil
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / "../history"), str(SCRIPT_DIRECTORY / "../record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, run_scenario

UPTIME_MS = 7000


def collect_outcomes():
    os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    with Cluster({"broker/memory.bytes": "1536MiB"}, broker_count=2) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_topic("events", 6)
        shutil.copy(SCRIPT_DIRECTORY / "../invariants/GroupScenarios.java", cluster.directory.parent)
        source_file = Path(shutil.copy(SCRIPT_DIRECTORY / "ExpiryScenario.java", cluster.directory.parent))
        commands = [create_java_command(source_file, cluster.bootstrap, f"group-{index}", UPTIME_MS, IS_CONTROL) for index in range(3)]
        outcomes = list(executor.map(lambda command: run_command(*command, timeout=300).strip(), commands))
    failed = any(outcome.startswith("FAILED") for outcome in outcomes)
    if not failed and set(outcomes) != {"PASSED"}:
        raise RuntimeError(f"A scenario did not complete: outcomes={outcomes}")
    return failed, f"the groups ended with {outcomes}"


run_scenario(collect_outcomes)
