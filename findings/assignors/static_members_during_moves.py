#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Static librdkafka members restart with other assignor lists, join and are removed while their coordinator moves. After each round, every
# partition must have one owner, and no member an error. --control omits the moves.
import random
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from member_support import Member, create_client, move_coordinator
from support import IS_CONTROL, Cluster, encode_string, print_event, run_scenario, wait_until

PARTITION_COUNT = 12
ASSIGNOR_LISTS = (["range,roundrobin", "range,roundrobin", "roundrobin,range", "roundrobin"], ["cooperative-sticky"])


def run_rounds(cluster, group_index):
    group, generator, client, members = f"group-{group_index}", random.Random(group_index), create_client(cluster), {}

    def start_member(name):
        assignors = generator.choice(ASSIGNOR_LISTS[group_index % 2])
        members[name] = Member(cluster, group, {"group.instance.id": name, "session.timeout.ms": 300_000, "heartbeat.interval.ms": 1000,
                                                "partition.assignment.strategy": assignors})
        steps.append(f"start {name} {assignors}")

    def remove_member(name):
        request = encode_string(group) + struct.pack(">i", 1) + encode_string("") + encode_string(name)
        return client.send_request(client.find_coordinator(group)[1], 13, 3, request).read_values("ih")[1] == 0

    def is_assigned():
        assignments = [member.partitions for member in members.values()]
        return all(assignments) and sorted(sum(assignments, [])) == list(range(PARTITION_COUNT))

    deadline, round_count = time.monotonic() + 150, 0
    while time.monotonic() < deadline:
        steps = []
        for name in generator.sample("abcde", 3):
            is_removal = name in members and len(members) > 2 and generator.random() < 0.4
            if name in members:
                members.pop(name).close_consumer()
                steps.append(f"close {name} {is_removal=}")
            if is_removal:
                wait_until(lambda: remove_member(name), 20, "the removal", 0.05)
            else:
                start_member(name)
            time.sleep(generator.random() ** 2)
            if not IS_CONTROL and generator.random() < 0.6:
                move_coordinator(cluster, group)
                steps.append("move")
        time.sleep(2)
        assigned = wait_until(is_assigned, 60)
        states = {name: (member.partitions, {error.name() for error in member.errors}) for name, member in members.items()}
        if not assigned or any(errors for _, errors in states.values()):
            print_event(f"{group=} {round_count=} {steps=} {states=}")
            return None
        round_count += 1
    return round_count


def run_test():
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster, ThreadPoolExecutor(12) as executor:
        cluster.create_topic("events", PARTITION_COUNT)
        round_counts = list(executor.map(lambda index: run_rounds(cluster, index), range(12)))
        return None in round_counts, f"The groups completed {round_counts=}"


run_scenario(run_test)
