#!/usr/bin/env python3
"""Usage: recreation.py LAUNCHER PORT DIRECTORY [--short | "STEP..."]. Runs Recreation.java, which prints each step's result."""
import os
import shutil
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY.parent))
from sandbox import Cluster, create_java_command, enter_sandbox

enter_sandbox()
cluster = Cluster(sys.argv[1], int(sys.argv[2]), sys.argv[3], {"wal.capacity.bytes": "128MiB", "auto.create.topics.enable": "false"}, controller_count=1).start_nodes()
subprocess.call(create_java_command(SCRIPT_DIRECTORY / "Recreation.java", cluster.bootstrap, cluster.launcher, cluster.config_file, *sys.argv[4:]), stderr=open(cluster.directory / "clients.log", "w"))
shutil.rmtree(cluster.directory / "data", ignore_errors=True)
os._exit(0)
