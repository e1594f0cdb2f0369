#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A compacted partition has gzip batches of which key compaction removes the last record. A default kafka-go Reader ($KAFKA_GO_READER, a build
# of ../pipelines/kafka_go_reader.go) must read it to the end. With --control, the first record of each batch is removed instead.
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

BATCH_COUNT, RECORDS_PER_BATCH = 400, 20


def run_test():
    settings = {name: 2000 for name in ("flush.interval.ms", "history.poll.interval.ms", "history.index.interval.ms")}
    with Cluster({"memory.bytes": "2GiB"} | settings) as cluster:
        cluster.create_topic("table", config={"cleanup.policy": "compact", "max.compaction.lag.ms": 1000})
        producer = cluster.create_producer({"compression.type": "gzip", "linger.ms": 1000})
        send_record(producer, "table", "start", "start")
        for batch_index in range(BATCH_COUNT):
            for index in range(RECORDS_PER_BATCH):
                is_superseded = index == (0 if IS_CONTROL else RECORDS_PER_BATCH - 1)
                producer.produce("table", os.urandom(1000).hex(), "shared" if is_superseded else f"{batch_index}-{index}", 0)
            producer.flush(60)
        send_record(producer, "table", "shared", "end")
        wait_until(lambda: len(cluster.read_partition("table")) == BATCH_COUNT * (RECORDS_PER_BATCH - 1) + 2, 90, "key compaction", 3)
        expected = [offset for offset, _, _ in cluster.read_partition("table")]
        path = cluster.directory.parent / "reader.txt"
        reader = subprocess.Popen([os.environ["KAFKA_GO_READER"], cluster.bootstrap, "table"], stdout=path.open("w"))
        try:
            for _ in range(4):
                time.sleep(8)
                actual = list(map(int, path.read_text().split()))
                print_event(f"record_count={len(actual)} last_offset={actual[-1:]} fetched_bytes={cluster.sum_metrics('fetch', 'cold', 'bytes_total')}")
                if len(actual) >= len(expected):
                    break
        finally:
            reader.kill()
        return actual != expected, f"kafka-go read {len(actual)} records, {len(set(actual))} distinct, of {len(expected)}"


run_scenario(run_test)
