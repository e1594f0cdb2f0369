#!/usr/bin/env python3
"""A restore with its own controller.addresses fences a live cluster if the volume service delays all writes while it answers reads.

The stall affects every host, and ends after STALL_SECONDS. With --control, no write is delayed.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

STALL_SECONDS = 12


def reproduce_fence(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=3, settings={"broker/memory.bytes": "1536MiB"})
    settings_path = cluster.write_settings("copy", "controller-0", {"controller.addresses": f"127.0.0.1:{cluster.port + 25}", "host.id": "copy"})
    if not is_control:
        cluster.run_command("fault", "volume-service", "--probability", "late-write=1").check_returncode()
    process = subprocess.Popen([cluster.launcher, "quorum", "restore", "--config", settings_path, "--into", cluster.root_directory / "copy"],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.extra_processes.append(process)
    time.sleep(STALL_SECONDS)
    cluster.run_command("fault", "volume-service", "--probability", "late-write=0").check_returncode()
    log_line(process.communicate(timeout=90)[0].strip())
    is_serving = cluster.run_command("quorum", "status", "--wait", timeout_seconds=20).returncode == 0
    cluster.run_command("quorum", "status")
    verdict = f"The restore exited with {process.returncode}, and the live controllers have is_serving={is_serving}."
    return (BUG if process.returncode == 0 else HOLDS if is_serving else UNKNOWN), verdict


run_reproduction(reproduce_fence)
