#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# With the default history settings, the controller stops for about 370 s just after key compaction, and the compacting broker restarts meanwhile. A scan that is
# shorter than delete.retention.ms spans the controller's return. If it receives a deleted key's value, it must receive the tombstone.
# With --control, no broker restarts. A run takes 9 minutes.
import re
import time
import urllib.request

from cut_owner_hides_tombstone import RECORDS, AdminClient, Cluster, NewTopic, Producer, fetch_batch, run_reproduction, send_record
from sandbox import wait_until

PARTITION_COUNT, TOMBSTONE_SECONDS = 16, 60


def count_compactions(cluster, broker):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    text = opener.open(f"http://{cluster.addresses[broker]}:{cluster.port + 2}/metrics", timeout=5).read().decode()
    return sum(map(float, re.findall(r'^tidelog_history_jobs_total.*"KeyCompaction".*"succeeded".* (\S+)$', text, re.M)))


def reproduce(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, {"balancer.enabled": "false"}, broker_count=2, controller_count=1).start_nodes()
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    admin, producer = AdminClient(config), Producer({**config, "enable.idempotence": True})
    admin.create_topics([NewTopic("table", PARTITION_COUNT, replica_assignment=[[0]] * PARTITION_COUNT, config={
        "cleanup.policy": "compact", "delete.retention.ms": str(TOMBSTONE_SECONDS * 1000), "max.compaction.lag.ms": "30000"})])["table"].result()
    for partition in range(PARTITION_COUNT):
        for key, value in RECORDS:
            send_record(producer, "table", key, value, partition)
    wait_until(lambda: count_compactions(cluster, "broker-1") >= 3, 90, "key compaction by broker-1")
    cluster.kill_node("controller-0")
    time.sleep(352)
    if not control:
        cluster.kill_node("broker-1")
        cluster.start_node("broker-1")
    time.sleep(15)
    start_time = time.monotonic()
    scans = [fetch_batch(cluster, partition, 0) for partition in range(PARTITION_COUNT)]
    cluster.start_node("controller-0")
    time.sleep(40)
    for partition, scan in enumerate(scans):
        while scan[-1][0] < len(RECORDS) - 1:
            scan += fetch_batch(cluster, partition, scan[-1][0] + 1)
    scan_seconds = round(time.monotonic() - start_time, 1)
    print([[offset for offset, _, _ in scan] for scan in scans])
    if scan_seconds >= TOMBSTONE_SECONDS:
        raise TimeoutError(f"{scan_seconds=} is not below delete.retention.ms")
    partitions = [partition for partition, scan in enumerate(scans) if {key: value for _, key, value in scan}.get(b"deleted")]
    return bool(partitions), f"After {scan_seconds=}, the deleted key has its value in {partitions=}"


run_reproduction(reproduce)
