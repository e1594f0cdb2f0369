#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A librdkafka admin client lists a group's offsets before and after its coordinator moves. With --control nothing moves.
# It lists the offsets of all topics, or with --partitions those of one partition.
import multiprocessing
import os
import signal
import struct
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka import ConsumerGroupTopicPartitions
from support import IS_CONTROL, AdminClient, BrokerConnection, Cluster, Consumer, TopicPartition, print_event, run_scenario, wait_until


def list_offsets_twice(config, partition_indexes, barrier):
    admin = AdminClient(config)
    partitions = partition_indexes and [TopicPartition("events", index) for index in partition_indexes]
    request = [ConsumerGroupTopicPartitions("group", partitions)]
    admin.list_consumer_group_offsets(request, request_timeout=30)["group"].result()
    barrier.wait(60)
    barrier.wait(60)
    print_event("error:", admin.list_consumer_group_offsets(request, request_timeout=30)["group"].exception())
    os._exit(0)


def list_leaders(cluster):
    return {index: partition.leader for index, partition in cluster.admin.list_topics("__consumer_offsets", 30).topics["__consumer_offsets"].partitions.items()}


def move_coordinators(cluster):
    targets = {index: 1 - leader for index, leader in list_leaders(cluster).items()}
    entries = b"".join(struct.pack(">ibib", index, 2, target, 0) for index, target in targets.items())
    body = b"\0" + struct.pack(">ibb", 30000, 2, 19) + b"__consumer_offsets" + bytes([len(targets) + 1]) + entries + b"\0\0"
    BrokerConnection(cluster.bootstrap).call_api(45, 0, body)  # AlterPartitionReassignments
    wait_until(lambda: list_leaders(cluster) == targets, 30, "the moves")


def list_offsets_across_move():
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(2)
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events")
        consumer = Consumer({**cluster.get_client_config(), "group.id": "group"})
        consumer.commit(offsets=[TopicPartition("events", 0, 10)], asynchronous=False)
        consumer.close()
        process = context.Process(target=list_offsets_twice, args=(cluster.get_client_config(), [0] if "--partitions" in sys.argv else None, barrier))
        process.start()
        try:
            barrier.wait(60)
            if not IS_CONTROL:
                move_coordinators(cluster)
            barrier.wait(60)
            process.join(60)
            exit_code = process.exitcode
        finally:
            process.kill()
    if exit_code not in (0, -signal.SIGSEGV):
        raise RuntimeError(f"The admin process failed: exit_code={exit_code}")
    return exit_code != 0, f"the admin process ended with exit_code={exit_code}"


if __name__ == "__main__":
    run_scenario(list_offsets_across_move)
