#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# $OLD_LAUNCHER stores offsets without topic ids. Broker 1, then the controller, then broker 0 are upgraded while
#  - librdkafka producers pause near transaction.timeout.ms at random steps: a transaction must be visible exactly if its commit succeeded;
#  - batches of a LogAppendTime topic are retried: each response must have the first offset, and the first time or -1.
# Then topics are re-created under transactional offsets while their coordinators move. --control moves nothing.
import os
import random
import struct
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka import KafkaException
from support import IS_CONTROL, BrokerConnection, Cluster, TopicPartition, compute_crc32c, encode_string, print_event, run_scenario, wait_until

TOPIC_COUNT = 40
stop_event, counts, violations = threading.Event(), Counter(), []
phase = "previous"


def write_transactions(cluster, index):
    """Returns the outcome of each transaction by its value."""
    outcomes, producer, consumer = {}, None, cluster.create_consumer({"group.id": f"writer-{index}"})
    while not stop_event.is_set():
        value, pause_step, step = f"{index}-{len(outcomes)}".encode(), random.randrange(6), None
        outcomes[value] = "aborted"
        try:
            if producer is None:
                producer = cluster.create_producer({"transactional.id": f"writer-{index}", "transaction.timeout.ms": 1500, "reconnect.backoff.max.ms": 300})
                producer.init_transactions(60)
            producer.begin_transaction()
            for step, partition in enumerate([0, 0, 1, "offsets", "commit"]):
                if step and step == pause_step:
                    time.sleep(random.uniform(1.42, 1.55))
                if partition == "offsets":
                    producer.send_offsets_to_transaction([TopicPartition("output", 0, len(outcomes))], consumer.consumer_group_metadata(), 20)
                elif partition == "commit":
                    outcomes[value] = "unknown"
                    producer.commit_transaction(60)
                    outcomes[value] = "committed"
                else:
                    producer.produce("output", value, partition=partition)
                    producer.flush(60)
        except (KafkaException, SystemError) as exception:
            try:
                if isinstance(exception, SystemError):
                    raise exception
                if exception.args[0].txn_requires_abort():
                    outcomes[value] = "aborted"
                producer.abort_transaction(60)
                counts[phase, "abortable"] += 1
            except (KafkaException, SystemError):
                counts[phase, f"fatal at {step=}: {str(exception)[:170]}"] += 1
                producer = None
    return outcomes


def retry_batches(cluster, partition):
    connections, sequence, history = {}, 0, []

    def send_batch(batch):
        while True:
            address = cluster.nodes[random.choice(cluster.list_brokers())]["address"]
            try:
                connections[address] = connections.get(address) or BrokerConnection(address)
                response = connections[address].call_api(0, 7, struct.pack(">hhii", -1, -1, 30000, 1) + encode_string("times")
                                                         + struct.pack(">iii", 1, partition, len(batch)) + batch)
                error_code, *result = struct.unpack_from(">hqq", response, 19)
                if error_code == 0:
                    return result
            except OSError:
                connections.pop(address, None)
            time.sleep(0.01)

    while not stop_event.is_set():
        body = struct.pack(">hiqqqhii", 0, 1, 1, 1, 900_000 + partition, 0, sequence, 2) + b"\x0c\0\0\0\1\1\0\x0c\0\0\2\1\1\0"
        batch, sequence = struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body, sequence + 2
        history.append((batch, send_batch(batch)))
        time.sleep(0.05)
        batch, expected = random.choice(history[-5:])
        start_phase, actual = phase, send_batch(batch)
        kind = "equal" if actual == expected else "no time" if actual[0] == expected[0] and -1 in (actual[1], expected[1]) else "different"
        counts[start_phase, f"retry: {kind}"] += 1
        if actual[0] != expected[0] or (kind == "different" and start_phase == "new"):
            violations.append(("retry", expected, actual))


def recreate_topic(cluster, index):
    name = f"input-{index}"
    producer, consumer = cluster.create_producer({"transactional.id": name}), cluster.create_consumer({"group.id": name})
    producer.init_transactions(60)
    assert consumer.committed([TopicPartition(name, 0)], 30)[0].offset == 1000
    producer.begin_transaction()
    time.sleep(random.random() * 3)
    cluster.admin.delete_topics([name], operation_timeout=30)[name].result()
    cluster.create_topic(name)
    producer.send_offsets_to_transaction([TopicPartition(name, 0, 7)], consumer.consumer_group_metadata(), 30)
    producer.commit_transaction(30) if index % 2 else producer.abort_transaction(30)
    time.sleep(1)
    offset = consumer.committed([TopicPartition(name, 0)], 30)[0].offset
    if offset != (7 if index % 2 else -1001):
        violations.append((name, offset))


def run_test():
    global phase
    cluster = Cluster({"broker/memory.bytes": "1536MiB", "flush.interval.ms": 3000}, broker_count=2)
    launcher, cluster.launcher, executor = cluster.launcher, os.environ["OLD_LAUNCHER"], ThreadPoolExecutor(40)
    with cluster:
        cluster.create_topic("output", 2)
        cluster.create_topic("times", 2, {"message.timestamp.type": "LogAppendTime"})
        cluster.create_consumer().committed([TopicPartition("output", 0)], 30)
        cluster.create_producer({"transactional.id": "setup"}).init_transactions(60)
        for name in (f"input-{index}" for index in range(TOPIC_COUNT)):
            cluster.create_topic(name)
            body = encode_string(name) + struct.pack(">ihqi", -1, 0, 86_400_000, 1) + encode_string(name) + struct.pack(">iiqh", 1, 0, 1000, 0)
            wait_until(lambda: any(BrokerConnection(cluster.nodes[broker]["address"]).call_api(8, 2, body)[-2:] == b"\0\0" for broker in cluster.list_brokers()), 20, "a commit")
        writers = [executor.submit(write_transactions, cluster, index) for index in range(12)]
        senders = [executor.submit(retry_batches, cluster, partition) for partition in range(2)]

        def move_partitions():
            for topic, count in () if IS_CONTROL else (("times", 2), ("output", 2), ("__transaction_state", 50), ("__consumer_offsets", 50)):
                cluster.run_command("move", topic, random.randrange(count), random.randrange(2))

        cluster.launcher, phase = launcher, "mixed"
        for node in (("broker", 1), ("controller", 0), ("broker", 0)):
            cluster.run_command("restart", *node).check_returncode()
            move_partitions()
        phase = "new"
        move_partitions()
        results = [executor.submit(recreate_topic, cluster, index) for index in range(TOPIC_COUNT)]
        if not IS_CONTROL:
            cluster.run_command("restart", "broker", 1).check_returncode()
        for _ in range(5):
            move_partitions()
        stop_event.set()
        outcomes = {value: outcome for writer in writers for value, outcome in writer.result().items()}
        for future in senders + results:
            if future.exception():
                violations.append(future.exception())
        time.sleep(3)
        stored = Counter(value for partition in range(2) for _, _, value in cluster.read_partition("output", partition))
        violations.extend((value, outcome, stored[value]) for value, outcome in outcomes.items()
                          if stored[value] not in {"committed": [3], "aborted": [0], "unknown": [0, 3]}[outcome])
        for item in sorted(counts.items()):
            print_event(*item)
        return bool(violations), f"violations={violations[:20]} outcomes={Counter(outcomes.values())}"


run_scenario(run_test)
