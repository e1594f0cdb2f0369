#!/usr/bin/env python3
"""Consumers of both isolation levels seek and pause in 300 partitions that keep moving during an object store outage.

Checks each record, that no aborted record is delivered as committed, and that the memory of cold reads is returned.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

import random
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor

PARTITION_COUNT = 300
TRANSACTION_COUNT = 12


def run_consumer(cluster, seed, stop_event):
    generator, is_committed = random.Random(seed), seed % 2 == 0
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "readers", "enable.auto.commit": False, "log_level": 0, "queued.min.messages": 50,
                         "fetch.queue.backoff.ms": 100, "auto.offset.reset": "error", "isolation.level": "read_committed" if is_committed else "read_uncommitted"})
    expected = [number for number in range(TRANSACTION_COUNT) if number % 3 or not is_committed]
    record_count, is_last_pass = 0, False
    while not is_last_pass:
        is_last_pass = stop_event.is_set()
        consumer.assign([TopicPartition("events", index, 0) for index in range(PARTITION_COUNT)])
        counts, deadline = [0] * PARTITION_COUNT, time.monotonic() + (30 if is_last_pass else generator.uniform(0.3, 3))
        while time.monotonic() < deadline and min(counts) < len(expected):
            for message in consumer.consume(200, 0.1):
                if message.error() or message.value() != create_value(message.partition(), expected[counts[message.partition()]]):
                    return f"partition={message.partition()}, offset={message.offset()}, error={message.error()}"
                counts[message.partition()] += 1
                record_count += 1
    consumer.close()
    return record_count if min(counts) == len(expected) else f"The last pass read only {sum(counts)} records"


def create_value(partition_index, number):
    return b"%d-%d;" % (partition_index, number) * 300


def check_reads(cluster, _):
    cluster.start_cluster(3, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events", PARTITION_COUNT)
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False).check_returncode()
    producer, stop_event = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "writer", "log_level": 0}), threading.Event()
    producer.init_transactions(30)
    results = ThreadPoolExecutor(4).map(lambda seed: run_consumer(cluster, seed, stop_event), range(4))
    for number in range(TRANSACTION_COUNT):
        producer.begin_transaction()
        for index in range(PARTITION_COUNT):
            producer.produce("events", create_value(index, number), partition=index)
        producer.flush(30)
        (producer.commit_transaction if number % 3 else producer.abort_transaction)(30)
        if number == TRANSACTION_COUNT - 1:
            cluster.stop_node("broker-2")
        elif number % 2:
            cluster.run_command("drain", number % 3, "--timeout", 2)
            cluster.run_command("drain", number % 3, "--cancel", logs=False).check_returncode()
    time.sleep(3)
    stop_event.set()
    results = list(results)
    time.sleep(3)
    usage = []
    for name in ("broker-0", "broker-1"):
        http_port = re.search(r"http.port=(\d+)", (cluster.get_node_directory(name) / "node.properties").read_text())[1]
        metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{http_port}/metrics").read().decode()
        usage += re.findall(r"(?m)^\w*buffered_bytes.*", metrics)
    errors = [line for index in range(3) for line in cluster.search_log(f"broker-{index}", "ERROR")]
    failed = any(isinstance(result, str) for result in results) or any(float(line.split()[-1]) for line in usage)
    return (BUG if failed else HOLDS), f"results={results}, usage={usage}, errors={errors[:3]}"


run_reproduction(check_reads)
