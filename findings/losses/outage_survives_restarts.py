#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two of three brokers lose the controller for 98 s. Then they restart, and so does the controller, or with ALL_NODES=1 all restart together.
# A scan below delete.retention.ms that has received a deleted key's value must receive its tombstone, which must be removed later. --control restarts nothing.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "tombstones"))
from scan_misses_tombstone import *


def reproduce(launcher, port, directory, control):
    settings = {"flush.interval.ms": 1000, "history.poll.interval.ms": 1000, "history.index.interval.ms": 2000, "balancer.enabled": "false",
                "memory.bytes": "1536MiB"}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1).start_nodes()
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    admin, producer = AdminClient(config), Producer({**config, "enable.idempotence": True})
    admin.create_topics([NewTopic("table", PARTITION_COUNT, 1, config={
        "cleanup.policy": "compact", "delete.retention.ms": str(TOMBSTONE_SECONDS * 1000), "min.compaction.lag.ms": "20000",
        "max.compaction.lag.ms": "20000"})])["table"].result()
    for partition in range(PARTITION_COUNT):
        for key, value in RECORDS:
            send_record(producer, "table", key, value, partition)
    time.sleep(7)
    for partition in range(PARTITION_COUNT):
        fetch_batch(cluster, partition, 0)
    end_cut = cluster.filter_packets(cluster.brokers[:2], cluster.controllers, True)
    time.sleep(98)
    start_time = time.monotonic()
    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        scans = list(executor.map(lambda partition: fetch_batch(cluster, partition, 0), range(PARTITION_COUNT)))
    end_cut()
    groups = [cluster.brokers + cluster.controllers] if os.environ.get("ALL_NODES") else [cluster.brokers[:2], cluster.controllers]
    for nodes in [] if control else groups:
        for node in nodes:
            cluster.kill_node(node)
        cluster.start_nodes(nodes)
        print_event(f"Restarted {nodes=}")
    time.sleep(max(0, start_time + TOMBSTONE_SECONDS - 10 - time.monotonic()))
    for partition, scan in enumerate(scans):
        while scan[-1][0] < len(RECORDS) - 1:
            scan += fetch_batch(cluster, partition, scan[-1][0] + 1)
    scan_seconds = round(time.monotonic() - start_time, 1)
    print([[offset for offset, _, _ in scan] for scan in scans])
    if scan_seconds >= TOMBSTONE_SECONDS or all(scan[0][0] for scan in scans):
        raise TimeoutError(f"{scan_seconds=} is not below delete.retention.ms, or no scan received offset 0")
    partitions = [partition for partition, scan in enumerate(scans) if {key: value for _, key, value in scan}.get(b"deleted")]
    remaining, deadline = range(PARTITION_COUNT), time.monotonic() + 120
    while remaining and time.monotonic() < deadline:
        time.sleep(2)
        remaining = [partition for partition in remaining if fetch_batch(cluster, partition, 2)[0][0] == 2]
    return bool(partitions or remaining), f"The deleted key has its value in {partitions=}; after {time.monotonic() - start_time:.0f} s, tombstones are in {remaining=}"


run_reproduction(reproduce)
