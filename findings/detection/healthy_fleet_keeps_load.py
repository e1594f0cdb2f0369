#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A rolling upgrade from OLD_LAUNCHER, a paused client and an offline client host must evacuate no broker.
import os
import signal

from detection_support import *


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(os.environ["OLD_LAUNCHER"], port, directory)
    load = SteadyLoad(cluster)
    client = start_program(OTHER_CLIENTS, PRODUCER_PROGRAM, cluster.bootstrap, "events", 3, *range(PARTITION_COUNT))

    def observe_step(name, duration_seconds=8):
        time.sleep(duration_seconds)
        print(f"{name}: max_stall_seconds={load.max_stall_seconds:.1f} {list_weight_changes(cluster)}")
        load.max_stall_seconds = 0
    observe_step("start")
    cluster.launcher = Path(launcher).resolve()
    for node in cluster.controllers + cluster.brokers:
        cluster.send_signal(node, signal.SIGTERM)
        cluster.processes[node].wait(90)
        cluster.start_nodes([node])
        observe_step(f"upgrade of {node}", 10)
    client.send_signal(signal.SIGSTOP)
    observe_step("paused client")
    client.send_signal(signal.SIGCONT)
    for duration_seconds in (3, 12):
        remove_filter = cluster.filter_packets(cluster.brokers, [OTHER_CLIENTS], both_directions=True)
        time.sleep(duration_seconds)
        remove_filter()
        observe_step(f"client host offline for {duration_seconds} s", 4 + duration_seconds)
    return bool(list_evacuated_ids(cluster)), f"evacuated_ids={list_evacuated_ids(cluster)}"


run_reproduction(reproduce_bug)
