#!/usr/bin/env python3
"""Usage: OLD_LAUNCHER=FILE upgrade_racks.py LAUNCHER PORT DIRECTORY [--control]. The control has no node.zone."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY.parent))
from sandbox import Cluster, create_java_command, run_reproduction


def reproduce(launcher, port, directory, control):
    cluster = Cluster(os.environ["OLD_LAUNCHER"], port, directory, {"wal.capacity.bytes": "128MiB"}, controller_count=1)
    cluster.uses_zones = not control
    cluster.launchers["broker-0"] = os.path.abspath(launcher)
    cluster.start_nodes()
    with open(directory / "clients.log", "w") as log:
        delay_ms = int(subprocess.check_output(create_java_command(SCRIPT_DIRECTORY / "ConsumerStall.java", cluster.bootstrap, 45), stderr=log))
    shutil.rmtree(directory / "data", ignore_errors=True)
    return delay_ms > 5000, f"longest delay={delay_ms} ms, invalid fetch responses={(directory / 'clients.log').read_text().count('sent an invalid')}"


run_reproduction(reproduce)
