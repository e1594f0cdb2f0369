#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The cluster starts with log.retention.ms=6M, which commonly means six months, and receives a record from ten minutes ago.
# It must refuse the setting or keep the record. With --control, the value is 180d.
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario, send_record, wait_until


def run_test():
    settings = {"memory.bytes": "2GiB", "log.retention.ms": "180d" if IS_CONTROL else "6M", "flush.interval.ms": 1000,
                "history.index.interval.ms": 2000, "history.poll.interval.ms": 500}
    try:
        with Cluster(settings) as cluster:
            cluster.create_topic("events")
            send_record(cluster.create_producer(), "events", None, b"value", timestamp=int(time.time() - 600) * 1000)
            deleted = bool(wait_until(lambda: cluster.get_start_offset("events"), 20))
            return deleted, f"The setting was accepted, {deleted=}"
    except RuntimeError as error:
        if "Invalid setting log.retention.ms" not in str(error):
            raise
        return False, "The setting was refused"


run_scenario(run_test)
