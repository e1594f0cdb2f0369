#!/usr/bin/python3
"""Drains a broker whose retired WAL exceeds its cache and is on a volume service that is down. With --control, the service stays up."""
from services_support import *


def reproduce(cluster, is_control):
    cluster.start_cluster(3, 1, {"cache.hot.bytes": 16 << 20}, ["--volume-services", 2])
    load = Load(cluster, "events", 6, records_per_second=50)
    cluster.stop_node("volume-service-1")
    time.sleep(20)
    start_node(cluster, "volume-service", 1)
    cluster.run_command("fault", "object-service", "--unavailable=true")
    backlog = Load(cluster, "backlog", 6, 200_000, 100)
    time.sleep(8)
    backlog.running = False
    time.sleep(2)
    cluster.run_command("inspect-wal")
    if not is_control:
        cluster.stop_node("volume-service-0")
    cluster.run_command("fault", "object-service", "--unavailable=false")
    time.sleep(15)
    result = cluster.run_command("drain", 2, "--timeout", 60)
    log_line("stalled partitions:", load.count_stalled_partitions(), cluster.search_log("broker-2", "requesting a takeover"))
    cluster.run_command("status")
    cluster.run_command("inspect-wal")
    start_node(cluster, "volume-service", 0)
    time.sleep(20)
    cluster.run_command("status")
    violation_count = load.verify_records() + backlog.verify_records()
    return (BUG if violation_count or (result.returncode == 0) != is_control else HOLDS), (
        f"`drain` exited with {result.returncode}; violation_count={violation_count}.")


run_reproduction(reproduce)
