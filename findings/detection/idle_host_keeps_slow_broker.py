#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Broker 0's link to all clients is congested until it is evacuated. After its return, broker 1 gets the same fault.
# A second client host has an idle producer, which the control omits.
from detection_support import *


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    SteadyLoad(cluster)
    if not is_control:
        start_program(OTHER_CLIENTS, PRODUCER_PROGRAM, cluster.bootstrap, "events", 3600, *range(PARTITION_COUNT))
    time.sleep(10)
    remove_limit = limit_rate(cluster, "broker-0", cluster.client_hosts, "24kbit")
    wait_until(lambda: 0 in list_evacuated_ids(cluster), 30, "the evacuation of broker 0")
    remove_limit()
    wait_until(lambda: any(change[1:3] == ("26", "0") for change in list_weight_changes(cluster)), 60, "the refill of broker 0")
    limit_rate(cluster, "broker-1", cluster.client_hosts, "24kbit")
    start_time = time.monotonic()
    is_evacuated = wait_until(lambda: 1 in list_evacuated_ids(cluster), 45)
    return not is_evacuated, f"broker 1: {is_evacuated=} after {time.monotonic() - start_time:.0f} s {list_weight_changes(cluster)}"


run_reproduction(reproduce_bug)
