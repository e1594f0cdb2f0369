#!/usr/bin/python3
"""One of two volume services fails every read, or has the fault in FAULT, but answers listings. The controller then restarts.

With --control, the service fails its listings too.
"""
from services_support import *


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=3, controller_count=1, options=["--volume-services", 2])
    load = Load(cluster, "events", 6)
    address = next(node["address"] for node in cluster.get_status()["nodes"] if node["role"] == "volume-service")
    settings = cluster.write_settings("fault", "controller-0", {"volume.service.addresses": address})
    fault = "unavailable" if is_control else os.environ.get("FAULT", "read_error")
    log_line(run_program([cluster.launcher, "fault", "volume-service", "--config", settings, f"--probability={fault}=1"]).stdout)
    for _ in range(8):
        time.sleep(10)
        log_line("stalled partitions:", load.count_stalled_partitions(), [list_volume_tokens(cluster, index) for index in range(2)])
    check_result = cluster.run_command("status", "--check")
    cluster.run_command("restart", "controller", 0, "--timeout", 40)
    cluster.run_command("quorum", "open-gate", "--confirm")
    status_result = cluster.run_command("quorum", "status")
    replacement_count = len(cluster.search_log("controller-0", "Replacing the mirror"))
    return (BUG if status_result.returncode else HOLDS), (f"replacement_count={replacement_count}; `status --check` exited with {check_result.returncode} "
                                                          f"before the restart, and `quorum status` with {status_result.returncode} after it.")


run_reproduction(reproduce)
