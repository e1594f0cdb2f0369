#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A KIP-848 consumer joins a new group during the first rebalance of a classic member. With --control, it joins after that rebalance.
import os
import sys
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / "../history"), str(SCRIPT_DIRECTORY / "../record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, run_scenario


def join_groups():
    os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    with Cluster() as cluster:
        cluster.create_topic("events", 4)
        outcomes = [run_command(*create_java_command(SCRIPT_DIRECTORY / "MixedGroupJoin.java", cluster.bootstrap, f"group-{index}", IS_CONTROL)).strip()
                    for index in range(3)]
    if "partitionCount=0 errors=[]" in outcomes:
        raise TimeoutError(f"A consumer got neither partitions nor an error: {outcomes}")
    return any("UnknownServerException" in outcome for outcome in outcomes), f"the KIP-848 consumers ended with {outcomes}"


run_scenario(join_groups)
