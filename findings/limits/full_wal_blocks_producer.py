#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J51: producers stop once an object store outage has filled the WAL. The small WAL only shortens the fill. The control has no outage.
import os

from limits_support import *

RECORD_COUNT = 600


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, {"wal.capacity.bytes": "64MiB"})
    producer = create_producer(cluster)
    assert send_record(producer, 30), "The record before the outage was not acknowledged"
    if not is_control:
        cluster.kill_node("object-service-0")
    value = os.urandom(500_000)
    acknowledged_count = next((index for index in range(RECORD_COUNT) if not send_record(producer, 20, value)), RECORD_COUNT)
    return acknowledged_count < RECORD_COUNT, f"{acknowledged_count} of {RECORD_COUNT} records were acknowledged within 20 s each"


run_reproduction(reproduce_bug)
