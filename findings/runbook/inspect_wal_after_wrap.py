#!/usr/bin/env python3
"""`inspect-wal --verify` reports corruption in an intact WAL whose data ring has wrapped since its last snapshots.

It inspects the idle WAL, and again after its broker is killed. The restarted broker then recovers every record.
With DEFAULTS=1, all settings are defaults, and 4.5 GB are written instead of 150 MB. With --control, the ring does not wrap.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

RECORDS_PER_ROUND = 100


def reproduce_false_corruption(cluster, is_control):
    has_defaults = "DEFAULTS" in os.environ
    cluster.start_cluster(1, 1, {} if has_defaults else {"broker/memory.bytes": "1536MiB", "wal.capacity.bytes": "64MiB"})
    for topic in ("events", "recent"):
        cluster.create_topic(topic)
    for _ in range(0 if is_control else 90 if has_defaults else 3):
        if len(cluster.send_records("events", [os.urandom(500) * 1000] * RECORDS_PER_ROUND)) < RECORDS_PER_ROUND:
            return UNKNOWN, "A send failed."
    wal_epoch = re.search(r"WAL (\d+) is OPEN", cluster.run_command("inspect-wal").stdout)[1]
    acknowledged = cluster.send_records("recent", [b"first"])
    results = [cluster.run_command("inspect-wal", wal_epoch, "--verify")]
    acknowledged |= cluster.send_records("recent", [b"second"])
    cluster.stop_node("broker-0")
    time.sleep(3)
    results.append(cluster.run_command("inspect-wal", wal_epoch, "--verify"))
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    if count_missing(acknowledged, cluster.read_partition("recent")[0]):
        return UNKNOWN, "The WAL was not recovered."
    corrupt_count = sum("CorruptWalException" in result.stdout for result in results)
    return (BUG if corrupt_count else UNKNOWN if any(result.returncode for result in results) else HOLDS), (
        f"{corrupt_count} of 2 inspections reported corruption in a WAL that was then recovered.")


run_reproduction(reproduce_false_corruption)
