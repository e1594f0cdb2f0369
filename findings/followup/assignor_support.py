"""Runs a scenario of MixedAssignors.java in three groups."""
import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / "../history"), str(SCRIPT_DIRECTORY / "../record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, run_scenario


def run_groups(scenario_name):
    os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster, ThreadPoolExecutor() as executor:
        cluster.create_topic("events", 10)
        commands = [create_java_command(SCRIPT_DIRECTORY / "MixedAssignors.java", cluster.bootstrap, f"group-{index}", scenario_name, IS_CONTROL)
                    for index in range(3)]
        outcomes = list(executor.map(lambda command: run_command(*command, timeout=180).strip(), commands))
    failed = any("Exception" in outcome for outcome in outcomes)
    if not failed and any("joinerAssigned=true" not in outcome for outcome in outcomes):
        raise TimeoutError(f"A consumer got no partitions: {outcomes}")
    return failed, f"the groups ended with {outcomes}"
