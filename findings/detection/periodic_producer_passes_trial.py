#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Broker 0 stays cut off from all clients. The only producer writes to each partition every 60 s. In the control, every 0.25 s.
from detection_support import *


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    time.sleep(5)
    start_program(OTHER_CLIENTS, PRODUCER_PROGRAM, cluster.get_kafka_address("broker-1"), "events",
                  0.25 if is_control else 60, *range(PARTITION_COUNT))
    time.sleep(8)
    cluster.filter_packets(["broker-0"], cluster.client_hosts, both_directions=True)
    wait_until(lambda: list_evacuated_ids(cluster), 30, "the evacuation of broker 0")
    time.sleep(75)
    admin = AdminClient({"bootstrap.servers": cluster.get_kafka_address("broker-1"), "log_level": 0})
    owned_count = sum(partition.leader == 0 for partition in admin.list_topics("events", 10).topics["events"].partitions.values())
    return owned_count > 10, f"broker 0 has {owned_count=} partitions {list_weight_changes(cluster)}"


run_reproduction(reproduce_bug)
