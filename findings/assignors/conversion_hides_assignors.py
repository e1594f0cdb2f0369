#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# After a move of the coordinator, a KIP-848 consumer converts the group of a default librdkafka consumer. A classic consumer with only
# "roundrobin" starts 0.3 s later, and must get no error. --control omits the move.
import time
from concurrent.futures import ThreadPoolExecutor

from member_support import Member, move_coordinator
from support import IS_CONTROL, Cluster, run_scenario, wait_until


def collect_errors(cluster, index):
    group = f"group-{index}"
    members = [Member(cluster, group, {})]
    wait_until(lambda: members[0].partitions, 40, "the first assignment")
    if not IS_CONTROL:
        move_coordinator(cluster, group)
    time.sleep(10 + index / 2)
    members.append(Member(cluster, group, {"group.protocol": "consumer"}))
    time.sleep(0.3)
    members.append(Member(cluster, group, {"partition.assignment.strategy": "roundrobin"}))
    wait_until(lambda: all(member.partitions for member in members) or any(member.errors for member in members), 60, "a stable group")
    return [error.name() for member in members for error in member.errors]


def run_test():
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster, ThreadPoolExecutor(6) as executor:
        cluster.create_topic("events", 6)
        errors = list(executor.map(lambda index: collect_errors(cluster, index), range(6)))
        return any(errors), f"The groups have {errors=}"


run_scenario(run_test)
