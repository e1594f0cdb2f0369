#!/usr/bin/env python3
"""Key compaction joins expired and new records of a compact,delete topic. The control has cleanup.policy=delete."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

RETENTION_SECONDS = 20
SETTINGS = {"memory.bytes": "2GiB", "flush.interval.ms": 1000, "history.poll.interval.ms": 500, "history.index.interval.ms": 3000,
            "history.small.extent.bytes": 0, "history.compaction.object.count": 1000, "object.service.latency.ms": 5}


def reproduce_bug():
    with Cluster(SETTINGS) as cluster:
        cluster.create_topic("sessions", config={"cleanup.policy": "delete" if IS_CONTROL else "compact,delete", "retention.ms": RETENTION_SECONDS * 1000,
                                                 "max.compaction.lag.ms": 5000})
        producer, send_times = cluster.create_producer(), []
        for index in range(80):
            send_record(producer, "sessions", f"key-{index}", "value")
            send_times.append(time.monotonic())
            time.sleep(1)
        first_offset = cluster.read_partition("sessions")[0][0]
        age_seconds = time.monotonic() - send_times[first_offset]
        print_event("merge_count =", cluster.count_jobs("Compaction"), "pass_count =", cluster.count_jobs("KeyCompaction"))
        return age_seconds > 3 * RETENTION_SECONDS, f"the first record has offset={first_offset} and age_seconds={age_seconds:.0f}, with a retention of {RETENTION_SECONDS} s"


run_scenario(reproduce_bug)
