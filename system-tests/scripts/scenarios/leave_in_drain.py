#!/usr/bin/env python3
"""Usage: leave_in_drain.py LAUNCHER PORT DIRECTORY [--control]. The control has no drain."""
import shutil
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY.parent))
from sandbox import Cluster, create_java_command, run_reproduction


def reproduce(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, {"wal.capacity.bytes": "128MiB"}, broker_count=2, controller_count=1).start_nodes()
    with open(directory / "clients.log", "w") as log:
        groups = subprocess.check_output(create_java_command(SCRIPT_DIRECTORY / "LeaveInDrain.java", cluster.bootstrap, 0 if control else cluster.processes["broker-0"].pid), stderr=log, text=True).strip()
    shutil.rmtree(directory / "data", ignore_errors=True)
    return groups != "[]", f"groups that keep a closed member: {groups}"


run_reproduction(reproduce)
