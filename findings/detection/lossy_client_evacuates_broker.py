#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# One of two client hosts writes every 10 s, and loses 20% of its packets to and from all brokers alike. The control has no loss.
from detection_support import *


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    load = SteadyLoad(cluster)
    start_program(OTHER_CLIENTS, PRODUCER_PROGRAM, cluster.bootstrap, "events", 10, *range(6))
    time.sleep(10)
    assert not list_evacuated_ids(cluster)
    if not is_control:
        cluster.filter_packets(cluster.brokers, [OTHER_CLIENTS], True, "numgen random mod 100 < 20 drop")
    start_time = time.monotonic()
    evacuated_ids = wait_until(lambda: list_evacuated_ids(cluster), 100)
    return bool(evacuated_ids), f"{evacuated_ids=} after {time.monotonic() - start_time:.0f} s {list_weight_changes(cluster)}"


run_reproduction(reproduce_bug)
