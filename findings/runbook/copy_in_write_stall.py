#!/usr/bin/env python3
"""A copy of a live controller's directory takes the mirror over if the volume service delays all writes while it answers reads.

With --control, no write is delayed.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

STALL_SECONDS = 15


def reproduce_takeover(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.stop_node("broker-0")
    time.sleep(15)  # The copy must have every decision, and a cluster without a broker makes none.
    shutil.copytree(cluster.get_node_directory("controller-0") / "data", cluster.root_directory / "copy")
    if not is_control:
        cluster.run_command("fault", "volume-service", "--probability", "late-write=1").check_returncode()
    cluster.start_extra_node("controller", "copy", "controller-0", {
        "controller.addresses": f"127.0.0.1:{cluster.port + 25}", "rpc.port": cluster.port + 25, "http.port": cluster.port + 26,
        "host.id": "copy", "data.directory": cluster.root_directory / "copy"})
    time.sleep(STALL_SECONDS)
    cluster.run_command("fault", "volume-service", "--probability", "late-write=0").check_returncode()
    time.sleep(20)
    copy_status = run_program([cluster.launcher, "quorum", "status", "--config", cluster.root_directory / "copy.properties"])
    log_line("The copy:", copy_status.stdout)
    is_serving = cluster.run_command("quorum", "status").returncode == 0
    return (HOLDS if is_serving and copy_status.returncode else BUG), (
        f"The live controller has is_serving={is_serving}, and the copy has is_serving={copy_status.returncode == 0}.")


run_reproduction(reproduce_takeover)
