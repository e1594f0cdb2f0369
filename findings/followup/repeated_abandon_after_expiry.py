#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# `abandon-wal` times out while the only broker's writes stall, and is repeated after an index update. Its report must name the offset at which
# a partition with expired records continues. --control keeps the default retention. With RESTARTS=1, the recoverer is killed after the report.
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *


def check_report(cluster, is_control):
    def set_stall_probability(probability):
        cluster.run_command("fault", "volume-service", "--scope", "broker-0", "--probability", f"stall={probability}", logs=False).check_returncode()

    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 500, "history.poll.interval.ms": 1000, "history.index.interval.ms": 5000})
    cluster.create_topic("events", config={} if is_control else {"retention.ms": "1000"})
    cluster.send_records("events", [b"before"])
    time.sleep(3)
    wal_epoch, volume_id = find_open_wal(cluster, 0)
    cluster.run_command("down", logs=False)
    for suffix in (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    set_stall_probability(1)
    cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--timeout", 8)
    time.sleep(25)
    result = cluster.run_command("abandon-wal", wal_epoch)
    reported_offset = int(re.search(r"(?m)^events-0 loses .* continues at offset (\d+)", result.stdout).group(1))
    if os.environ.get("RESTARTS"):
        cluster.stop_node("broker-0")
    set_stall_probability(0)
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    (offset,) = cluster.send_records("events", [b"after"])
    return (HOLDS if offset == reported_offset else BUG), f"{reported_offset=}, and the next record has {offset=}"


run_reproduction(check_report)
