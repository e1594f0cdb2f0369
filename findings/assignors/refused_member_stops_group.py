#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# After a move of the coordinator, a static librdkafka member restarts with an assignor that its group does not support.
# The other member must keep its partitions, or regain them within 15 s. --control omits the move.
import time

from member_support import Member, move_coordinator
from support import IS_CONTROL, Cluster, run_scenario, wait_until


def run_test():
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster:
        def start_member(name, assignors="range,roundrobin"):
            return Member(cluster, "group", {"group.instance.id": name, "session.timeout.ms": 120_000, "partition.assignment.strategy": assignors})

        cluster.create_topic("events", 6)
        running, restarted = start_member("running"), start_member("restarted")
        wait_until(lambda: len(running.partitions) == len(restarted.partitions) == 3, 40, "the first assignment")
        if not IS_CONTROL:
            move_coordinator(cluster, "group")
        time.sleep(10)
        restarted.close_consumer()
        restarted = start_member("restarted", "cooperative-sticky")
        wait_until(lambda: not running.partitions, 20)
        start_time = time.monotonic()
        wait_until(lambda: running.partitions, 150)
        unassigned_seconds = round(time.monotonic() - start_time)
        errors = {error.name() for error in restarted.errors}
        return unassigned_seconds > 15, f"The running member had no partition for {unassigned_seconds=}; the restarted one has {errors=}"


run_scenario(run_test)
