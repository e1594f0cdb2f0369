#!/usr/bin/python3
"""A restore's volume loses its race on a slow service. The audit must delete only that volume, and a second restore must lose nothing."""
from services_support import *


def list_mirror_tokens(cluster):
    return sorted(token for index in range(3) for token in list_volume_tokens(cluster, index) if token != "wal")


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=2, controller_count=1, options=["--volume-services", 3])
    load = Load(cluster, "events", 4)
    if not is_control:
        cluster.stop_node("volume-service-0")
        slow_service = cluster.start_extra_node("volume-service", "slow-service", "volume-service-0", {"volume.create.ms": 55_000})
    failure_count = 0
    for restore_number in range(2):
        cluster.stop_node("controller-0")
        failure_count += cluster.restore_controller().returncode != 0
        if restore_number == 0 and not is_control:
            if not wait_until(lambda: "mirror-1-0" in list_mirror_tokens(cluster), 20):
                return UNKNOWN, "The slow service created no volume."
            slow_service.kill()
            slow_service.wait()
            start_node(cluster, "volume-service", 0)
        start_node(cluster, "controller", 0)
        log_line(list_mirror_tokens(cluster))
        failure_count += not wait_until(lambda: len(list_mirror_tokens(cluster)) == 2, 75)
        log_line(list_mirror_tokens(cluster), cluster.search_log("controller-0", "leaked"))
    failure_count += load.verify_records()
    return (BUG if failure_count else HOLDS), f"failure_count={failure_count}"


run_reproduction(reproduce)
