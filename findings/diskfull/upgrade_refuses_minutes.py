#!/usr/bin/env python3
"""A rolling upgrade leaves a node stopped if a setting has the unit m, which OLD_LAUNCHER, the launcher of 8f42828f, accepts.

With --control, the unit is min.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def reproduce_stopped_node(cluster, is_control):
    new_launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "producer.retry.window.ms": "20min" if is_control else "20m"})
    cluster.launcher = new_launcher
    result = cluster.run_command("restart", "controller", "--all")
    is_running = cluster.find_process_id("controller-0") is not None
    return (HOLDS if is_running else BUG), f"`restart` exited with {result.returncode}, and the controller has {is_running=}."


run_reproduction(reproduce_stopped_node)
