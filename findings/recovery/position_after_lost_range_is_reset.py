#!/usr/bin/env python3
"""A Java group whose committed position is the first offset after a lost range is reset, and skips intact records.

With --control, the same position is committed without its leader epoch.
"""
from recovery_support import *


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"balancer.enabled": "false"})
    cluster.create_topic("events")
    consumer = create_consumer(cluster, "billing", "latest")
    consumer.committed([TopicPartition("events", 0)], 30)  # Creates __consumer_offsets on broker 0.
    consumer.close()
    cluster.run_command("scale", 2, logs=False).check_returncode()
    cluster.run_command("move", "events", 0, 1).check_returncode()
    wal_epoch, volume_id = find_open_wal(cluster, 1)
    cluster.stop_node("object-service-0")  # Keeps the sealed tail in the WAL.
    cluster.send_records("events", create_values(b"before", 1000))
    output = run_program(create_java_command(cluster, "GroupReader", "earliest", 1000, 20, not is_control)).stdout
    cluster.run_command("move", "events", 0, 0).check_returncode()
    acknowledged = cluster.send_records("events", create_values(b"after", 1000))
    if "position=1000" not in output or sorted(acknowledged) != list(range(1000, 2000)):
        return UNKNOWN, f"acknowledged_count={len(acknowledged)}, output={output[-500:]}"
    lose_wal(cluster, wal_epoch, volume_id)

    output = run_program(create_java_command(cluster, "GroupReader", "latest", 1000, 12, True)).stdout
    if "position=2000" not in output:
        return UNKNOWN, f"The consumer did not reach the end: {output[-500:]}"
    missing_count = len(set(acknowledged) - set(map(int, re.findall(r"(?m)^offset=(\d+)", output))))
    return (BUG if missing_count else HOLDS), f"Offsets 0-999 are lost. The group at offset 1000 skipped {missing_count} of 1000 intact records."


run_reproduction(reproduce)
