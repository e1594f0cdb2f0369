#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# After a move of the coordinator, kcat with only "roundrobin" joins a librdkafka consumer with the default "range,roundrobin".
# kcat must keep running.
import subprocess
import time

from member_support import Member, move_coordinator
from support import IS_CONTROL, Cluster, run_scenario, wait_until


def run_test():
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster:
        cluster.create_topic("events", 6)
        first = Member(cluster, "group", {})
        wait_until(lambda: first.partitions, 40, "the first assignment")
        if not IS_CONTROL:
            move_coordinator(cluster, "group")
        time.sleep(10)
        with subprocess.Popen(["kcat", "-b", cluster.bootstrap, "-X", "partition.assignment.strategy=roundrobin", "-G", "group", "events"],
                              stderr=subprocess.PIPE, text=True) as process:
            wait_until(lambda: process.poll() is not None, 20)
            exit_code = process.poll()
            process.kill()
            lines = [line for line in process.stderr.read().splitlines() if "Reached end" not in line]
        return exit_code is not None or len(first.partitions) != 3, f"kcat has {exit_code=} and printed {lines}"


run_scenario(run_test)
