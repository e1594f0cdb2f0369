#!/usr/bin/env python3
"""After a move of the volume service, a restore with the former address reports no loss and omits all later changes.

The script then repeats the restore with the right address. With --control, both have the right address.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_loss(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "wal.capacity.bytes": 268435456})
    cluster.create_topic("earlier")
    cluster.run_command("down", logs=False)
    former_directory, former_port = cluster.root_directory / "former-volumes", cluster.port + 68
    subprocess.run(["cp", "-a", "--sparse=always", cluster.get_node_directory("volume-service-0") / "data", former_directory], check=True)
    cluster.start_extra_node("volume-service", "former-volumes", "volume-service-0", {
        "data.directory": former_directory, "rpc.port": former_port, "http.port": former_port + 1})
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    time.sleep(10)  # The topic follows the new leader's first backup.
    cluster.create_topic("events")
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    cluster.stop_node("broker-0")
    cluster.stop_node("controller-0")
    settings_path = cluster.write_settings("restore", "controller-0", {} if is_control else {"volume.service.addresses": f"127.0.0.1:{former_port}"})
    first = run_program([cluster.launcher, "quorum", "restore", "--config", settings_path, "--into", cluster.root_directory / "first-restore"])
    log_line(first.stdout)
    for options in ([], ["--accept-data-loss"]):
        if not cluster.restore_controller(*options).returncode:
            break
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_count = count_missing(acknowledged, cluster.read_partition("events", timeout_seconds=10)[0])
    return (BUG if missing_count else HOLDS), (
        f"The first restore exited with {first.returncode}. {missing_count} of 1000 acknowledged records are lost; "
        f"topics={sorted(cluster.create_admin().list_topics(timeout=10).topics)}")


run_reproduction(reproduce_loss)
