#!/usr/bin/python3
"""A restore creates its new pair on a volume service that is down, although the mirror has left that service.

With --control, the service returns just before the restore.
"""
from services_support import *


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=2, controller_count=1, options=["--volume-services", 2])
    load = Load(cluster, "events", 4)
    cluster.stop_node("volume-service-0")
    if not wait_until(lambda: "mirror-0-1" not in list_volume_tokens(cluster, 1), 90):
        return UNKNOWN, "The mirror was not replaced."
    cluster.stop_node("controller-0")
    if is_control:
        start_node(cluster, "volume-service", 0)
    cluster.clear_data_directory("controller-0")
    start_time = time.monotonic()
    result = cluster.run_command("quorum", "restore", "--into", cluster.get_node_directory("controller-0") / "data", timeout_seconds=200)
    duration_seconds = time.monotonic() - start_time
    log_line("volume-service-0 has process_id", cluster.find_process_id("volume-service-0"), list_volume_tokens(cluster, 1))
    start_node(cluster, "controller", 0)
    violation_count = load.verify_records()
    return (BUG if result.returncode or violation_count or duration_seconds > 40 else HOLDS), (
        f"The restore exited with {result.returncode} after {duration_seconds:.0f} s; violation_count={violation_count}.")


run_reproduction(reproduce)
