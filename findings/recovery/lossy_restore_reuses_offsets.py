#!/usr/bin/env python3
"""After `--accept-data-loss`, a partition that was added since the backup assigns its acknowledged offsets again.

With --control, the backup has the partition.
"""
from recovery_support import *
from confluent_kafka.admin import NewPartitions


def add_partition(cluster):
    admin = cluster.create_admin()
    if len(admin.list_topics("events", 30).topics["events"].partitions) < 2:
        admin.create_partitions([NewPartitions("events", 2)], operation_timeout=30)["events"].result()


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1)
    cluster.create_topic("events", 2 if is_control else 1)
    cluster.run_command("restart", "controller", 0, logs=False).check_returncode()  # A new term starts with a backup.
    time.sleep(4)
    add_partition(cluster)
    before = cluster.send_records("events", create_values(b"before", 1000), partition=1)
    cluster.run_command("down", logs=False)
    cluster.delete_mirror_volumes(2)
    cluster.restore_controller("--accept-data-loss").check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    add_partition(cluster)
    after = cluster.send_records("events", create_values(b"after", 1000), partition=1)
    if len(before) != 1000 or len(after) != 1000:
        return UNKNOWN, f"{len(before)} and {len(after)} records were acknowledged."
    reused_count = len(before.keys() & after.keys())
    return (BUG if reused_count else HOLDS), f"{reused_count} of 1000 acknowledged offsets of events-1 were assigned twice."


run_reproduction(reproduce)
