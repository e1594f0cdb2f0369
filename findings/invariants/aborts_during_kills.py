#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Default librdkafka producers commit and abort transactions while brokers are killed. With --control, they call flush() before each abort.
# FAULT=drain restarts the brokers without killing them.
import collections
import itertools
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import KafkaException

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario

PRODUCER_COUNT, PARTITION_COUNT, KILL_COUNT = 24, 4, int(os.environ.get("KILL_COUNT", 4))
stopping, committed_values, error_counts, acknowledged_offsets = threading.Event(), [], collections.Counter(), {}


def record_delivery(error, message):
    if not error:
        acknowledged_offsets[message.value()] = (message.partition(), message.offset())


def run_transactions(cluster, producer_index):
    producer = None
    for transaction_index in itertools.takewhile(lambda _: not stopping.is_set(), itertools.count()):
        values = [f"{producer_index}/{transaction_index}/{index}".encode() for index in range(10)]
        try:
            if producer is None:
                producer = cluster.create_producer({"transactional.id": f"producer-{producer_index}"})
                producer.init_transactions(20)
            producer.begin_transaction()
            for value in values:
                producer.produce("events", value, partition=producer_index % PARTITION_COUNT, on_delivery=record_delivery)
                time.sleep(0.01)
            if random.random() < 0.5:
                producer.commit_transaction(20)
                committed_values.extend(values)
            else:
                if IS_CONTROL:
                    producer.flush()
                producer.abort_transaction(20)
        except KafkaException as error:
            error_counts[error.args[0].name() + " fatal" * error.args[0].fatal()] += 1
            producer = None


def compare_records():
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events", PARTITION_COUNT)
        threads = [threading.Thread(target=run_transactions, args=(cluster, index)) for index in range(PRODUCER_COUNT)]
        for thread in threads:
            thread.start()
        for kill_index in range(KILL_COUNT):
            time.sleep(10)
            if os.environ.get("FAULT") != "drain":
                cluster.send_signal(f"broker-{kill_index % 2}", signal.SIGKILL)
                time.sleep(3)
            cluster.run_command("restart", "broker", kill_index % 2).check_returncode()
        stopping.set()
        for thread in threads:
            thread.join()
        stored, delivered = ({(partition, offset): value for partition in range(PARTITION_COUNT)
                              for offset, _, value in cluster.read_partition("events", partition, {"isolation.level": level})}
                             for level in ("read_uncommitted", "read_committed"))
    lost_values = sorted(set(committed_values) - set(stored.values()))
    for value in lost_values[:10]:
        position = acknowledged_offsets.get(value)
        print_event(f"{value} was acknowledged at {position}, which has {stored.get(position)}, committed={position in delivered}")
    return bool(lost_values), f"{len(lost_values)} of {len(committed_values)} records of committed transactions are not stored; errors={dict(error_counts)}"


run_scenario(compare_records)
