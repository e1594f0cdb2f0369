#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Compares two replays of equal partitions: one with fetch.min.bytes=1, and one with 1 MiB. With --control, both use 1.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, wait_until

RECORD_COUNT, RECORD_BYTES = 4000, 100_000


def run_test():
    with Cluster({"memory.bytes": "3GiB", "flush.interval.ms": 5000}) as cluster:
        producer = cluster.create_producer({"batch.num.messages": 1})
        for topic in ("first", "second"):
            # The uploaded records of a compacted topic are always read from objects.
            cluster.create_topic(topic, config={"cleanup.policy": "compact", "min.compaction.lag.ms": 3_600_000})
            for index in range(RECORD_COUNT):
                producer.produce(topic, os.urandom(RECORD_BYTES), b"key-%d" % index, 0)
            assert producer.flush(60) == 0
        wait_until(lambda: cluster.count_flushes() and not any(node["unuploadedBytes"] for node in cluster.get_status()["nodes"]),
                   90, "the upload", 3)
        durations = []
        for topic, min_bytes in (("first", 1), ("second", 1 if IS_CONTROL else 1 << 20)):
            start_time, start_bytes = time.monotonic(), cluster.sum_metrics("tidelog_history_delivered_bytes_total")
            records = cluster.read_partition(topic, config={"fetch.min.bytes": min_bytes, "fetch.wait.max.ms": 500, "fetch.queue.backoff.ms": 10})
            durations.append(time.monotonic() - start_time)
            assert [record[0] for record in records] == list(range(RECORD_COUNT))
            read_bytes = cluster.sum_metrics("tidelog_history_delivered_bytes_total") - start_bytes
            print_event(f"fetch.min.bytes={min_bytes}: duration={durations[-1]:.1f} s, read_bytes={read_bytes:.0f}")
        return durations[1] > 3 * durations[0], f"expected similar durations, got {durations[0]:.1f} s and {durations[1]:.1f} s"


run_scenario(run_test)
