#!/usr/bin/env python3
"""The mirror's writes fail with DISK_FULL while its heartbeats succeed, so no decision takes effect and every check passes.

The fault covers both mirror volumes. With SCOPE=leader it covers the leader's host instead. --control injects UNAVAILABLE in its place.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

FAULT_SECONDS = 60


def check_mirror(cluster, is_control):
    def try_creation(topic):
        admin = cluster.create_admin()
        return not admin.create_topics([NewTopic(topic, 1)], operation_timeout=10, request_timeout=12)[topic].exception()

    cluster.start_cluster(2, 3, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000})
    cluster.create_topic("orders", 2)
    if os.environ.get("SCOPE") == "leader":
        scopes = ["controller-" + re.search(r"Controller (\d) .*: leader", cluster.run_command("quorum", "status", "--wait").stdout).group(1)]
    else:
        scopes = [path.stem for path in (cluster.get_node_directory("volume-service-0") / "data/volumes").glob("*.state") if b"mirror-" in path.read_bytes()]
    for scope in scopes:
        cluster.run_command("fault", "volume-service", "--scope", scope, "--probability", "unavailable=1" if is_control else "disk_full=1").check_returncode()
    for partition in range(2):
        assert len(cluster.send_records("orders", [b"x" * 1000] * 100, partition)) == 100
    time.sleep(FAULT_SECONDS)
    is_deciding = try_creation("payments")
    exit_codes = [cluster.run_command(*arguments).returncode for arguments in (("status", "--check"), ("quorum", "status"))]
    description = f"After {FAULT_SECONDS} s, is_deciding={is_deciding}; status --check and quorum status exit with {exit_codes}"
    if is_deciding or all(exit_codes):
        return HOLDS, description
    cluster.stop_node("broker-0")
    writable_count = sum(len(cluster.send_records("orders", [b"order"], partition, 30)) for partition in range(2))
    cluster.run_command("status", "--check")
    for scope in scopes:
        cluster.run_command("fault", "volume-service", "--scope", scope, "--probability", "disk_full=0", logs=False)
    assert all(cluster.send_records("orders", [b"order"], partition, 60) for partition in range(2))
    stored_count = sum(list(cluster.read_partition("orders", partition)[0].values()).count(b"x" * 1000) for partition in range(2))
    return BUG, f"{description}. After a broker's kill, {writable_count} of 2 partitions are writable. After the fault, {stored_count} of 200 records are readable"


run_reproduction(check_mirror)
