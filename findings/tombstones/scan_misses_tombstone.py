#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A scan that is shorter than delete.retention.ms spans the end of a cut. If it receives a deleted key's value, it must receive the tombstone.
# TRIGGER (restart by default) selects the case:
#   restart   Two of three brokers lose the controller. After that cut, the controller restarts RESTART_COUNT (2) times, each after DOWNTIME_SECONDS (2).
#             --control omits the restarts.
#   isolated  One broker loses the controller, its peers and the volumes, and is taken over. --control omits the cut.
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from kafka.record import MemoryRecords
from sandbox import Cluster, run_reproduction
from support import AdminClient, BrokerConnection, NewTopic, Producer, print_event, send_record

PARTITION_COUNT, TOMBSTONE_SECONDS = 12, 60
RECORDS = [(b"deleted", b"value"), (b"kept", b"value"), (b"deleted", None), (b"last", b"value")]


def fetch_batch(cluster, partition, offset):
    """Returns (offset, key, value) for the records of the first batch from `offset`."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for broker in cluster.brokers:
            try:
                connection = BrokerConnection(cluster.get_kafka_address(broker), 3)
                error_code, batches = connection.fetch_records({"table": {partition: offset}}, 1500, 1)["table", partition]
            except OSError:
                continue
            if not error_code and batches:
                return [(record.offset, record.key, record.value) for record in MemoryRecords(batches).next_batch()]
    raise TimeoutError(f"No batch of {partition=} at {offset=}")


def reproduce(launcher, port, directory, control):
    trigger = os.environ.get("TRIGGER", "restart")
    settings = {"flush.interval.ms": 1000, "history.poll.interval.ms": 1000, "history.index.interval.ms": 2000, "balancer.enabled": "false"}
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
    # An earlier scan puts the extents into the owners' caches, where they outlive their objects.
    for partition in range(PARTITION_COUNT):
        fetch_batch(cluster, partition, 0)
    if trigger == "restart":
        end_cut = cluster.filter_packets(cluster.brokers[:2], cluster.controllers, True)
    else:
        end_cut = cluster.filter_packets([] if control else cluster.brokers[:1], cluster.controllers + cluster.brokers + cluster.volume_services, True)
    print_event("The cut has started")
    time.sleep(98)
    start_time = time.monotonic()
    with ThreadPoolExecutor(PARTITION_COUNT) as executor:
        scans = list(executor.map(lambda partition: fetch_batch(cluster, partition, 0), range(PARTITION_COUNT)))
    end_cut()
    print_event("The cut has ended; first offsets:", [scan[0][0] for scan in scans])
    time.sleep(12)
    for _ in range(int(os.environ.get("RESTART_COUNT", 2)) if trigger == "restart" and not control else 0):
        time.sleep(4)
        cluster.kill_node("controller-0")
        time.sleep(int(os.environ.get("DOWNTIME_SECONDS", 2)))
        cluster.start_nodes(["controller-0"])
        print_event("The controller has restarted")
    time.sleep(max(0, start_time + TOMBSTONE_SECONDS - 10 - time.monotonic()))
    for partition, scan in enumerate(scans):
        while scan[-1][0] < len(RECORDS) - 1:
            scan += fetch_batch(cluster, partition, scan[-1][0] + 1)
    scan_seconds = round(time.monotonic() - start_time, 1)
    print([[offset for offset, _, _ in scan] for scan in scans])
    if scan_seconds >= TOMBSTONE_SECONDS:
        raise TimeoutError(f"{scan_seconds=} is not below delete.retention.ms")
    partitions = [partition for partition, scan in enumerate(scans) if {key: value for _, key, value in scan}.get(b"deleted")]
    return bool(partitions), f"After {scan_seconds=}, the deleted key has its value in {partitions=}"


if __name__ == "__main__":
    run_reproduction(reproduce)
