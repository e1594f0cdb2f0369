#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two of three brokers lose their controllers for 65 s and keep serving, while the third compacts their partitions. A scan that is shorter than
# delete.retention.ms spans the end of that cut. If it receives a deleted key's value, it must receive the tombstone. With --control, there is no cut.
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from kafka.record import MemoryRecords
from sandbox import Cluster, run_reproduction
from support import AdminClient, BrokerConnection, NewTopic, Producer, send_record

PARTITION_COUNT, TOMBSTONE_SECONDS = 12, 20
RECORDS = [(b"deleted", b"value"), (b"kept", b"value"), (b"deleted", None), (b"last", b"value")]


def fetch_batch(cluster, partition, offset):
    """Returns (offset, key, value) for the records of the first batch from `offset`."""
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        for broker in cluster.brokers:
            try:
                connection = BrokerConnection(cluster.get_kafka_address(broker), 5)
                error_code, batches = connection.fetch_records({"table": {partition: offset}}, 2000, 1)["table", partition]
            except OSError:
                continue
            if not error_code and batches:
                return [(record.offset, record.key, record.value) for record in MemoryRecords(batches).next_batch()]
    raise TimeoutError(f"No batch of {partition=} at {offset=}")


def reproduce(launcher, port, directory, control):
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
    end_cut = cluster.filter_packets([] if control else cluster.brokers[:2], cluster.controllers, True)
    time.sleep(65)
    start_time = time.monotonic()
    scans = [fetch_batch(cluster, partition, 0) for partition in range(PARTITION_COUNT)]
    end_cut()
    time.sleep(5)
    for partition, scan in enumerate(scans):
        while scan[-1][0] < len(RECORDS) - 1:
            scan += fetch_batch(cluster, partition, scan[-1][0] + 1)
    scan_seconds = round(time.monotonic() - start_time, 1)
    if scan_seconds >= TOMBSTONE_SECONDS:
        raise TimeoutError(f"{scan_seconds=} is not below delete.retention.ms")
    print([[offset for offset, _, _ in scan] for scan in scans])
    partitions = [partition for partition, scan in enumerate(scans) if {key: value for _, key, value in scan}.get(b"deleted")]
    return bool(partitions), f"After {scan_seconds=}, the deleted key has its value in {partitions=}"


if __name__ == "__main__":
    run_reproduction(reproduce)
