#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Groups commit with a retention time on $OLD_LAUNCHER, up to one broker's limit. A rolling upgrade then drains that broker to an upgraded
# one. No commit may take over 5 s. With --control, the stored commits have no retention time. GROUP_COUNT limits the groups, which have
# 1,000 offsets each. With --both-brokers, both brokers are at their limit before the upgrade, and the upgraded one must not exit.
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from releases import DAY_MS, NEW_LAUNCHER, MixedCluster, commit_offsets
from support import IS_CONTROL, BrokerConnection, TopicPartition, print_event, run_scenario, send_record, wait_until

PARTITION_COUNT = 1000


def measure_commits(cluster, group, stop_event):
    """Returns the longest time between two acknowledged commits, in seconds."""
    addresses = [cluster.nodes[broker]["address"] for broker in cluster.list_brokers()]
    connection, last_time, max_seconds = None, time.monotonic(), 0
    while not stop_event.wait(0.05):
        try:
            connection = connection or BrokerConnection(addresses[0])
            succeeded = commit_offsets(connection, group, "events", [0], 1, -1) == {0}
        except OSError:
            succeeded = False
        max_seconds = max(max_seconds, time.monotonic() - last_time)
        if succeeded:
            last_time = time.monotonic()
        else:
            connection = None
            addresses.reverse()
    return max_seconds


def measure_sends(cluster, stop_event):
    producer, max_seconds = cluster.create_producer(), 0
    while not stop_event.wait(0.05):
        start_time = time.monotonic()
        send_record(producer, "events", None, b"value")
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds


def run_test():
    with MixedCluster({"memory.bytes": os.environ.get("MEMORY_BYTES", "1536MiB"), "balancer.enabled": "false"}, broker_count=2) as cluster:
        source, target = cluster.list_brokers()
        cluster.create_topic("events", PARTITION_COUNT)
        assert cluster.create_consumer().committed([TopicPartition("events", 0)], 30)[0].offset < 0
        fills_both = "--both-brokers" in sys.argv
        if not fills_both:
            cluster.restart_broker(target, NEW_LAUNCHER, signal.SIGTERM)
        connections, groups = [BrokerConnection(cluster.nodes[broker]["address"]) for broker in (source, target)[:1 + fills_both]], []
        for index in range(int(os.environ.get("GROUP_COUNT", 100_000))):
            errors = [commit_offsets(connection, f"reader-{index}", "events", range(PARTITION_COUNT), index, -1 if IS_CONTROL else DAY_MS)
                      for connection in connections]
            if {0} not in errors:
                assert {28} in errors, f"{errors=}; expected INVALID_COMMIT_OFFSET_SIZE"
                break
            groups.append(f"reader-{index}")
        print_event(f"Stored offset_count={len(groups) * PARTITION_COUNT}")
        if fills_both:
            cluster.restart_broker(target, NEW_LAUNCHER, signal.SIGTERM)
            time.sleep(8)
        stop_event, executor = threading.Event(), ThreadPoolExecutor(21)
        commits = [executor.submit(measure_commits, cluster, group, stop_event) for group in groups[:20]]
        sends = executor.submit(measure_sends, cluster, stop_event)
        time.sleep(2)
        try:
            print_event(f"Draining {source}")
            cluster.send_signal(source, signal.SIGTERM)
            process = cluster.processes[target]
            if fills_both:
                # One broker cannot hold all coordinators, so only its exit is a violation.
                wait_until(lambda: process.poll() is not None, 90)
                return (process.poll() is not None,
                        f"The upgraded broker has exit_code={process.poll()}: {cluster.read_log(target).splitlines()[-1]}")
            wait_until(lambda: not cluster.find_process_id(source), 150, f"the exit of {source}", 0.1)
            wrong_count = sum(cluster.fetch_offset(group, "events", PARTITION_COUNT - 1, 90) != index for index, group in enumerate(groups))
            time.sleep(5)
        except TimeoutError as error:
            return True, f"{error}; the upgraded broker has exit_code={cluster.processes[target].poll()}"
        finally:
            stop_event.set()
        commit_seconds = sorted(round(commit.result(), 1) for commit in commits)
        return (wrong_count > 0 or commit_seconds[-1] > 5,
                f"The groups' longest waits were {commit_seconds=}, with send_seconds={sends.result():.1f} and {wrong_count=}")


run_scenario(run_test)
