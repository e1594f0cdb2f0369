#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Runs `history verify` on an intact bucket while 3% of the object store's responses are damaged in transit.
# Erasure has rewritten its objects, except with --control. FAULT selects another fault of the object service.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, wait_until

FAULT = os.environ.get("FAULT", "corrupt-body")
SETTINGS = {"flush.interval.ms": 200, "history.object.bytes": "1MiB", "history.small.extent.bytes": "4KiB", "history.erase.deadline.ms": 20000,
            "history.poll.interval.ms": 300, "history.index.interval.ms": 2000, "history.delete.delay.ms": 1000, "object.service.latency.ms": 10}


def verify_bucket():
    with Cluster(SETTINGS) as cluster:
        cluster.create_topic("events", 2)
        producer = cluster.create_producer()
        for _ in range(40):
            for partition, prefix in enumerate([b"deleted-record", b"retained-record"]):
                producer.produce("events", prefix + os.urandom(100_000), partition=partition)
            producer.flush(30)
            time.sleep(0.6)
        time.sleep(3)
        if not IS_CONTROL:
            cluster.delete_records("events", {0: 40})
            wait_until(lambda: not cluster.find_objects(b"deleted-record"), 90, "the erasure")
        time.sleep(8)
        cluster.run_command("history", "verify").check_returncode()
        cluster.run_command("fault", "object-service", f"--probability={FAULT}=0.03").check_returncode()
        results = [cluster.run_command("history", "verify") for _ in range(6)]
        record_count = len(cluster.read_partition("events", 1))
        cluster.run_command("fault", "object-service", f"--probability={FAULT}=0").check_returncode()
        cluster.run_command("history", "verify", "--read-data").check_returncode()
    failures = [result for result in results if result.returncode]
    for result in failures:
        print_event(result.stdout, result.stderr)
    return bool(failures), f"{len(failures)} of {len(results)} verifications of an intact bucket failed; a consumer received {record_count} of 40 records"


run_scenario(verify_bucket)
