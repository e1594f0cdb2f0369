#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A classic group has one Java member with the default assignors, range and cooperative-sticky. A member with only cooperative-sticky joins,
# and a KIP-848 consumer joins during that rebalance. With --control, the second member also supports range.
import os
import re
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / "../history"), str(SCRIPT_DIRECTORY / "../record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, print_event, run_scenario

ASSIGNORS = ",".join(f"org.apache.kafka.clients.consumer.{name}Assignor" for name in ["CooperativeSticky"] + ["Range"] * IS_CONTROL)


def join_groups():
    os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.create_topic("events", 6)
        commands = [create_java_command(SCRIPT_DIRECTORY / "AssignorChangeJoin.java", cluster.bootstrap, f"group-{index}", ASSIGNORS) for index in range(3)]
        outcomes = list(executor.map(lambda command: run_command(*command).strip(), commands))
        print_event("broker exceptions:", set(re.findall(r"java\.lang\.\w+Exception.*", cluster.read_log("broker-0"))))
    failed = any("UnknownServerException" in outcome for outcome in outcomes)
    if not failed and any("partitionCount=0" in outcome or "Preparing" not in outcome for outcome in outcomes):
        raise TimeoutError(f"A consumer missed the rebalance, or got no partitions: {outcomes}")
    return failed, f"the KIP-848 consumers ended with {outcomes}"


run_scenario(join_groups)
