#!/usr/bin/env python3
"""After the bucket has been copied during a full stop, one broker still names the original. Its uploads there are committed.

With --control, that broker names the copy, like all other nodes.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def reproduce_loss(cluster, is_control):
    cluster.start_cluster(broker_count=2, controller_count=1,
                          settings={"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "balancer.enabled": "false"})
    cluster.create_topic("events")
    cluster.run_command("down", logs=False)
    store_directory, original_directory = cluster.get_node_directory("object-service-0") / "data", cluster.root_directory / "original-store"
    store_directory.rename(original_directory)
    shutil.copytree(original_directory, store_directory)
    original_port = cluster.port + 68
    cluster.start_extra_node("object-service", "original-store", "object-service-0", {
        "data.directory": original_directory, "object.port": original_port, "rpc.port": original_port + 1, "http.port": original_port + 2})
    options = [] if is_control else ["--set", f"broker-1/object.endpoints=http://127.0.0.1:{original_port}"]
    if cluster.run_command("up", "--detach", *options, logs=False).returncode:
        return UNKNOWN, "A node did not become ready."
    cluster.run_command("move", "events", 0, 1).check_returncode()
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    time.sleep(6)  # Exceeds flush.interval.ms.
    status_code = cluster.run_command("status", "--check").returncode
    cluster.run_command("drain", 1, "--timeout", 30)
    stored, _ = cluster.read_partition("events", timeout_seconds=15)
    cluster.run_command("history", "verify")
    if len(acknowledged) != 1000:
        return UNKNOWN, f"{len(acknowledged)} records were acknowledged."
    missing_count = count_missing(acknowledged, stored)
    return (BUG if missing_count else HOLDS), (
        f"{missing_count} of 1000 acknowledged records are unreadable. Before the drain, `status --check` exited with {status_code}.")


run_reproduction(reproduce_loss)
