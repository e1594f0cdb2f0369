#!/usr/bin/env python3
"""After `abandon-wal` of a WAL that 0.1.0 wrote, read_committed returns the uploaded records of an aborted transaction.

Needs OLD_LAUNCHER, the launcher of 8e5387d. With --control, the current release writes the WAL.
"""
from recovery_support import *


def reproduce(cluster, is_control):
    new_launcher = cluster.launcher
    cluster.launcher = new_launcher if is_control else os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"flush.interval.ms": 2000})
    cluster.create_topic("events")
    wal_epoch, volume_id = find_open_wal(cluster, 0)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "writer", "log_level": 0})
    producer.init_transactions(60)
    producer.begin_transaction()
    for value in create_values(b"aborted", 1000):
        producer.produce("events", value)
    producer.flush(20)
    time.sleep(6)  # Exceeds flush.interval.ms.
    cluster.stop_node("object-service-0")  # Keeps the marker in the WAL.
    producer.abort_transaction(20)
    cluster.run_command("down", logs=False)
    cluster.launcher = new_launcher
    lose_wal(cluster, wal_epoch, volume_id)
    stored, reached_end = cluster.read_partition("events")
    if not stored and not reached_end:
        return UNKNOWN, "The consumer did not reach the end."
    return (BUG if stored else HOLDS), f"A read_committed consumer received {len(stored)} of 1000 aborted records."


run_reproduction(reproduce)
