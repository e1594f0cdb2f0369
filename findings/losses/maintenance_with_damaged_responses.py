#!/usr/bin/env python3
"""Erasure and key compaction run while 20% of the object store's responses are damaged in transit, and compaction passes fail.

Retained records must stay readable, deleted ones must leave the bucket, and no problem may remain. --control injects no fault.
"""
import os
import random
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, wait_until

SETTINGS = {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 200, "history.object.bytes": "1MiB", "history.small.extent.bytes": "4KiB",
            "history.erase.deadline.ms": 20000, "history.poll.interval.ms": 300, "history.index.interval.ms": 2000,
            "history.delete.delay.ms": 1000, "object.service.latency.ms": 10}
PARTITION_COUNT, ROUND_COUNT = 4, 40


def check_records():
    with Cluster(SETTINGS) as cluster:
        def set_probability(probability):
            cluster.run_command("fault", "object-service", f"--probability=corrupt-body={0 if IS_CONTROL else probability}").check_returncode()

        cluster.create_topic("events", PARTITION_COUNT)
        cluster.create_topic("table", 3, {"cleanup.policy": "compact,delete", "max.compaction.lag.ms": 1000})
        producer, retained, latest = cluster.create_producer(), [], {}
        for index in range(ROUND_COUNT):
            if index == 20:
                set_probability(0.2)
            retained.append(b"retained" + os.urandom(50_000))
            for partition in range(PARTITION_COUNT):
                producer.produce("events", b"deleted-%d" % partition + os.urandom(50_000) if partition else retained[-1], partition=partition)
            key = b"%d" % random.randrange(10)
            latest[key] = os.urandom(6000)
            for partition in range(3):
                producer.produce("table", latest[key], key, partition)
            assert producer.flush(30) == 0
            time.sleep(0.5)
        set_probability(0.8)
        time.sleep(10)
        cluster.delete_records("table", {1: ROUND_COUNT, 2: ROUND_COUNT - 1})
        set_probability(0.2)
        for partition in range(1, PARTITION_COUNT):
            cluster.delete_records("events", {partition: ROUND_COUNT})
            time.sleep(20)
        set_probability(0.05)
        for arguments in (("verify",), ("repair",), ("verify",)):
            result = cluster.run_command("history", *arguments)
            print_event(arguments, result.returncode, result.stdout[-400:], result.stderr[-400:])
        set_probability(0)
        is_erased = wait_until(lambda: not cluster.find_objects(b"deleted-"), 60)
        checks = {"is_erased": bool(is_erased),
                  "retained": [value for _, _, value in cluster.read_partition("events")] == retained,
                  "latest": {key: value for _, key, value in cluster.read_partition("table")} == latest,
                  "trimmed": [[offset for offset, _, _ in cluster.read_partition("table", partition)] for partition in (1, 2)] == [[], [ROUND_COUNT - 1]],
                  "verify": cluster.run_command("history", "verify", "--read-data").returncode == 0,
                  "status": bool(wait_until(lambda: cluster.run_command("status", "--check").returncode == 0, 30))}
    return not all(checks.values()), f"{checks=}"


run_scenario(check_records)
