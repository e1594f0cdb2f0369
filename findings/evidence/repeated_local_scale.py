#!/usr/bin/env python3
"""A local `scale 2` times out during an object store outage. Its repetition must not succeed before the WAL of broker 2 is uploaded.

--control gives both commands a settings file instead of --dir.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def check_scale(cluster, is_control):
    cluster.start_cluster(3, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    cluster.run_command("move", "events", 0, 2).check_returncode()
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False).check_returncode()
    value = os.urandom(32)
    assert cluster.send_records("events", [value]), "The record was not acknowledged"
    target = ["--config", cluster.write_settings("command", "controller-0", {})] if is_control else ["--dir", cluster.directory]
    try:
        results = [run_program([cluster.launcher, "scale", 2, "--timeout", 4, *target]) for _ in range(2)]
        log_line(*(result.stdout for result in results))
        if results[0].returncode != 1 or cluster.is_in_bucket(value):
            return UNKNOWN, "The first command did not time out."
        log_line(run_program([cluster.launcher, "drain", 2, "--cancel", *target]).stdout)
        is_running = bool(cluster.find_process_id("broker-2"))
        cluster.run_command("down")
        return (HOLDS if results[1].returncode else BUG), (
            f"exit_code={results[1].returncode} before the upload; broker 2: is_running={is_running}, runs_after_down={bool(cluster.find_process_id('broker-2'))}")
    finally:
        cluster.stop_node("broker-2")


run_reproduction(check_scale)
