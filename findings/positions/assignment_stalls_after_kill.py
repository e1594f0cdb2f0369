#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The coordinator of librdkafka consumers pauses. Each calls incremental_assign() for two partitions in turn, and the coordinator is killed.
# With --control, one call assigns both partitions.
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, Consumer, TopicPartition, print_event, run_scenario

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 95))
CLIENTS = []  # A destructor would block once the cluster is down.


def assign_partitions():
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events", 2)
        producer = cluster.create_producer()
        for index in range(40):
            producer.produce("events", b"value", partition=index % 2)
        producer.flush(30)
        CLIENTS.extend(Consumer({**cluster.get_client_config(), "group.id": "group", "enable.auto.commit": False}) for _ in range(4))
        for consumer in CLIENTS:
            consumer.commit(offsets=[TopicPartition("events", partition, 10) for partition in (0, 1)], asynchronous=False)
        coordinator = f"broker-{cluster.admin.describe_consumer_groups(['group'])['group'].result().coordinator.id}"
        cluster.send_signal(coordinator, signal.SIGSTOP)
        for consumer in CLIENTS:
            for partitions in [(0, 1)] if IS_CONTROL else [(0,), (1,)]:
                consumer.incremental_assign([TopicPartition("events", partition) for partition in partitions])
        time.sleep(0.2)
        cluster.send_signal(coordinator, signal.SIGKILL)
        record_counts, deadline = [0] * len(CLIENTS), time.monotonic() + TIMEOUT_SECONDS
        while min(record_counts) < 20 and time.monotonic() < deadline:
            for index, consumer in enumerate(CLIENTS):
                for message in consumer.consume(20, 0.1):
                    if message.error():
                        print_event(index, message.error())
                    else:
                        record_counts[index] += 1
        committed_offsets = [partition.offset for partition in CLIENTS[0].committed([TopicPartition("events", 0), TopicPartition("events", 1)], 20)]
    return min(record_counts) < 20, f"of 20 records, the consumers received {record_counts}; committed_offsets={committed_offsets}"


run_scenario(assign_partitions)
