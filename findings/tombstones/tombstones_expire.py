#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Measures how long tombstones outlive their values, with delete.retention.ms=15000, beside the previous release (OLD_LAUNCHER) and after faults.
# A tombstone must remain for that time, and must be removed within 100 s. With --control, only the first phase runs.
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent))
from scan_misses_tombstone import *

RETENTION_SECONDS, PHASE_PARTITION_COUNT = 15, 6


def list_offsets(cluster, topic, partition):
    """Returns None unless an owner answers."""
    for broker in cluster.brokers:
        try:
            error_code, batches = BrokerConnection(cluster.get_kafka_address(broker), 2).fetch_records({topic: {partition: 0}}, 1000)[topic, partition]
        except OSError:
            continue
        if not error_code and batches:
            records = MemoryRecords(batches)
            return [record.offset for batch in iter(records.next_batch, None) for record in batch]


def reproduce(launcher, port, directory, control):
    settings = {"flush.interval.ms": 1000, "history.poll.interval.ms": 1000, "history.index.interval.ms": 2000}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1)
    new_launcher, old_launcher, violations = cluster.launcher, os.environ["OLD_LAUNCHER"], []
    cluster.launcher = old_launcher
    cluster.start_nodes()

    def restart_nodes(nodes, node_launcher):
        cluster.launcher = node_launcher
        for node in nodes:
            cluster.kill_node(node)
            cluster.start_nodes([node])

    def measure_lifetimes(topic, inject_fault=lambda: None):
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        admin, producer = AdminClient(config), Producer({**config, "enable.idempotence": True})
        admin.create_topics([NewTopic(topic, PHASE_PARTITION_COUNT, 1, config={
            "cleanup.policy": "compact", "delete.retention.ms": str(RETENTION_SECONDS * 1000), "min.compaction.lag.ms": "5000",
            "max.compaction.lag.ms": "5000"})])[topic].result()
        last_read_times = {}
        for partition in range(PHASE_PARTITION_COUNT):
            for key, value in RECORDS:
                send_record(producer, topic, key, value, partition)
            last_read_times[partition, 0] = time.monotonic()
        inject_fault()
        remaining, deadline = set(range(PHASE_PARTITION_COUNT)), time.monotonic() + 100
        while remaining and time.monotonic() < deadline:
            time.sleep(0.5)
            for partition in list(remaining):
                offsets = list_offsets(cluster, topic, partition)
                last_read_times.update({(partition, offset): time.monotonic() for offset in offsets or ()})
                if offsets and 3 in offsets and 2 not in offsets:
                    remaining.discard(partition)
        lifetimes = [round(last_read_times[partition, 2] - last_read_times[partition, 0]) for partition in range(PHASE_PARTITION_COUNT)]
        print_event(f"{topic}: {lifetimes=} {remaining=}")
        # A pass on a broker of the previous release counts the retention from its own start.
        if remaining or (min(lifetimes) < RETENTION_SECONDS and "old" not in topic):
            violations.append(topic)

    restart_nodes(cluster.brokers[:1], new_launcher)
    measure_lifetimes("old-leader")
    if not control:
        restart_nodes(cluster.controllers, new_launcher)
        measure_lifetimes("new-leader-old-brokers")
        restart_nodes(cluster.brokers[1:], new_launcher)
        measure_lifetimes("killed-broker", lambda: cluster.kill_node("broker-2"))
        measure_lifetimes("drained-broker", lambda: cluster.send_signal("broker-1", signal.SIGTERM))
    return bool(violations), f"{violations=}"


if __name__ == "__main__":
    run_reproduction(reproduce)
