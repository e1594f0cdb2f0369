#!/usr/bin/env python3
"""A record with a future timestamp blocks key compaction after DeleteRecords has removed it. In the control it has the current time."""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

SETTINGS = {"memory.bytes": "2GiB", "flush.interval.ms": 1000, "history.poll.interval.ms": 500, "history.index.interval.ms": 3000,
            "object.service.latency.ms": 5}


def reproduce_bug():
    with Cluster(SETTINGS) as cluster:
        cluster.create_topic("state", config={"cleanup.policy": "compact,delete", "min.compaction.lag.ms": 10000, "max.compaction.lag.ms": 10000})
        producer = cluster.create_producer()
        for key, lead_seconds in [("first", 0), ("future", 0 if IS_CONTROL else 3000), ("last", 0)]:
            send_record(producer, "state", key, "value", timestamp=int((time.time() + lead_seconds) * 1000))
            time.sleep(2.5)
        wait_until(lambda: cluster.count_jobs("KeyCompaction"), 30, "the first pass")
        cluster.delete_records("state", {0: 2})
        send_record(producer, "state", "user", "secret")
        send_record(producer, "state", "user", None)
        compacted = wait_until(lambda: all(value != b"secret" for _, _, value in cluster.read_partition("state")), 60, interval_seconds=2)
        return not compacted, f"with max.compaction.lag.ms=10000, the partition has records={cluster.read_partition('state')}"


run_scenario(reproduce_bug)
