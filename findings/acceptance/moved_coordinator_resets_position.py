#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The coordinators of librdkafka consumers move, except with --control. Each consumer is then assigned partition 0, and at once partition 1.
# Its group has committed offset 10 of 100 records. Nothing is transactional.
# CASE=transaction replaces the move by an open transaction with offsets. CASE=subscribe has such a transaction, and members that change their subscriptions.
import os
import struct
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, Consumer, KafkaError, TopicPartition, encode_string, print_event, run_scenario, wait_until

GROUP_COUNT, CASE = 8, os.environ.get("CASE", "assign")
CLIENTS = []  # A destructor would block once the cluster is down.


def list_leaders(cluster):
    return {index: partition.leader for index, partition in cluster.admin.list_topics("__consumer_offsets", 30).topics["__consumer_offsets"].partitions.items()}


def move_coordinators(cluster):
    targets = {index: 1 - leader for index, leader in list_leaders(cluster).items()}
    entries = b"".join(struct.pack(">ibib", index, 2, target, 0) for index, target in targets.items())
    body = b"\0" + struct.pack(">ibb", 30000, 2, 19) + b"__consumer_offsets" + bytes([len(targets) + 1]) + entries + b"\0\0"
    BrokerConnection(cluster.bootstrap).call_api(45, 0, body)  # AlterPartitionReassignments
    wait_until(lambda: list_leaders(cluster) == targets, 30, "the moves")


def assign_partitions():
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events", 2)
        producer = cluster.create_producer()
        for index in range(200):
            producer.produce("events", b"value", partition=index % 2)
        producer.flush(30)
        consumers = [Consumer({**cluster.get_client_config(), "group.id": f"group-{index}"}) for index in range(GROUP_COUNT)]
        CLIENTS.extend(consumers)
        for consumer in consumers:
            consumer.commit(offsets=[TopicPartition("events", partition, 10) for partition in (0, 1)], asynchronous=False)
        transactional_producers = []
        if CASE == "transaction" and not IS_CONTROL:
            for index, consumer in enumerate(consumers):
                transactional_producers.append(cluster.create_producer({"transactional.id": f"producer-{index}"}))
                transactional_producers[-1].init_transactions(30)
                transactional_producers[-1].begin_transaction()
                transactional_producers[-1].send_offsets_to_transaction([TopicPartition("events", 0, 10)], consumer.consumer_group_metadata(), 30)
        elif not IS_CONTROL:
            move_coordinators(cluster)
        for consumer in consumers:
            for partition in (0, 1):
                consumer.incremental_assign([TopicPartition("events", partition)])
        time.sleep(2)
        for transactional_producer in transactional_producers:
            transactional_producer.commit_transaction(30)
        time.sleep(6)
        for partition in (0, 1):
            producer.produce("events", b"last", partition=partition)
        producer.flush(30)
        first_offsets = []
        for consumer in consumers:
            messages = consumer.consume(182, 4)
            print_event("errors:", [message.error() for message in messages if message.error()])
            first_offsets.append([min((message.offset() for message in messages if not message.error() and message.partition() == partition), default=None) for partition in (0, 1)])
    skipped = any(offset not in (10, None) for offsets in first_offsets for offset in offsets)
    if not skipped and any(None in offsets for offsets in first_offsets):
        raise TimeoutError(f"A partition has no records: first_offsets={first_offsets}")
    return skipped, f"with committed offset 10, the consumers' first offsets are {first_offsets}"


def change_subscriptions():
    with Cluster(broker_count=2) as cluster:
        for topic in ("events", "other"):
            cluster.create_topic(topic)
        producer = cluster.create_producer()
        for _ in range(100):
            producer.produce("events", b"value")
        producer.flush(30)
        resets, assignments, deadline = [], [], time.monotonic() + 20

        def run_member(group_id, strategy):
            consumer = Consumer({**cluster.get_client_config(), "group.id": group_id, "enable.auto.commit": False, "auto.offset.reset": "error",
                                 "partition.assignment.strategy": strategy})
            consumer.commit(offsets=[TopicPartition("events", 0, 10), TopicPartition("other", 0, 0)], asynchronous=False)
            transactional_producer = cluster.create_producer({"transactional.id": group_id})
            CLIENTS.extend([consumer, transactional_producer])
            if not IS_CONTROL:
                transactional_producer.init_transactions(30)
                transactional_producer.begin_transaction()
                transactional_producer.send_offsets_to_transaction([TopicPartition("events", 0, 10)], consumer.consumer_group_metadata(), 30)
            while time.monotonic() < deadline:
                for topics in (["events"], ["events", "other"]):
                    consumer.subscribe(topics, on_assign=lambda *_: assignments.append(group_id))
                    for _ in range(5):
                        resets.extend(strategy for message in consumer.consume(200, 0.05) if message.error() and message.error().code() == KafkaError._AUTO_OFFSET_RESET)
        members = [threading.Thread(target=run_member, args=(f"group-{index}", ["range", "cooperative-sticky"][index % 2])) for index in range(GROUP_COUNT)]
        for member in members:
            member.start()
        for member in members:
            member.join()
    return bool(resets), f"in {len(assignments)} assignments, members with committed offsets reset their positions {len(resets)} times, with the strategies {set(resets)}"


run_scenario(change_subscriptions if CASE == "subscribe" else assign_partitions)
