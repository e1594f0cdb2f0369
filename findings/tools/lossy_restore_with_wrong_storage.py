#!/usr/bin/env python3
"""With a wrong volume service, the report of `quorum restore` advises --accept-data-loss, which discards an intact mirror and WALs.

The script follows the report's advice, and then restores again with the right settings. With --control, both have the right settings.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_loss(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events")
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    cluster.stop_node("broker-0")
    cluster.stop_node("controller-0")
    other_port = cluster.port + 68
    cluster.start_extra_node("volume-service", "other-volumes", "volume-service-0", {
        "data.directory": cluster.root_directory / "other-volumes", "rpc.port": other_port, "http.port": other_port + 1})
    settings_path = cluster.write_settings("restore", "controller-0", {} if is_control else {"volume.service.addresses": f"127.0.0.1:{other_port}"})
    command = [cluster.launcher, "quorum", "restore", "--config", settings_path]
    log_line(report := run_program(command).stdout)
    options = ["--accept-data-loss"] if "--accept-data-loss" in report else []
    log_line(run_program([*command, "--into", cluster.root_directory / "first-restore", *options]).stdout)
    if cluster.restore_controller().returncode:
        cluster.restore_controller("--accept-data-loss").check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    stored, _ = cluster.read_partition("events", timeout_seconds=10)
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_count = count_missing(acknowledged, stored)
    return (BUG if missing_count else HOLDS), f"{missing_count} of 1000 acknowledged records are lost, although no volume was."


run_reproduction(reproduce_loss)
