"""Consumers that keep changing their assignment. Arguments: BOOTSTRAP DURATION_SECONDS. Runs on librdkafka 2.0.2 or later.

Each group has committed offset 10 in each topic, and half of them have transactions that write offset 50 and abort.
Prints one JSON object with the counts of rounds, wrong offsets and stalls."""
import collections
import json
import os
import random
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition, libversion

TOPICS, STALL_TIMEOUT_SECONDS = ["a", "b", "c"], int(os.environ.get("STALL_TIMEOUT_SECONDS", 90))
CONFIG = {"bootstrap.servers": sys.argv[1], "log_level": 0}
if os.environ.get("RENAME_CLIENT"):  # The broker then applies no workaround, so resets are expected.
    CONFIG.update({"client.id": "other", "client.software.name": "other", "client.software.version": "1.0"})
DEADLINE, VERSION = time.monotonic() + float(sys.argv[2]), libversion()[0]
MODE_CONFIGS = {"assign": {}, "eager": {}, "cooperative": {"partition.assignment.strategy": "cooperative-sticky"}}
if libversion()[1] >= 0x020C0000:
    MODE_CONFIGS["consumer"] = {"group.protocol": "consumer"}
COUNTS, FAILURES, CLIENTS = collections.Counter(), [], []


def abort_transactions(group_id, get_group_metadata):
    while time.monotonic() < DEADLINE:
        producer = Producer({**CONFIG, "transactional.id": group_id, "transaction.timeout.ms": 5000})
        CLIENTS.append(producer)
        try:
            producer.init_transactions(20)
            while time.monotonic() < DEADLINE:
                producer.begin_transaction()
                producer.send_offsets_to_transaction([TopicPartition(random.choice(TOPICS), 0, 50)], get_group_metadata(), 20)
                time.sleep(random.random())
                producer.abort_transaction(20)
                COUNTS[group_id.split("-")[1] + " aborts"] += 1
                time.sleep(random.random())
        except KafkaException:
            COUNTS["producer errors"] += 1
            time.sleep(0.2)


def run_member(mode, index):
    group_id = f"{VERSION}-{mode}-{index}"
    config = {**CONFIG, "group.id": group_id, "enable.auto.commit": False, "auto.offset.reset": "error", "fetch.wait.max.ms": 20, **MODE_CONFIGS[mode]}
    consumer = Consumer(config)
    CLIENTS.append(consumer)
    consumer.commit(offsets=[TopicPartition(topic, 0, 10) for topic in TOPICS], asynchronous=False)
    if index % 2:
        # A classic group accepts the metadata of a consumer that has not joined, whatever its generation.
        initial_metadata = consumer.consumer_group_metadata()
        get_group_metadata = consumer.consumer_group_metadata if mode == "consumer" else lambda: initial_metadata
        threading.Thread(target=abort_transactions, args=(group_id, get_group_metadata), daemon=True).start()
    started_topics, errors = set(), collections.deque(maxlen=3)

    def poll_once(timeout_seconds):
        message = consumer.poll(timeout_seconds)
        if message is not None and message.error():
            errors.append(message.error().str())
            if message.error().code() == KafkaError._AUTO_OFFSET_RESET:
                FAILURES.append(f"{group_id} reset: {message.error().str()}")
        elif message is not None:
            if message.offset() < 10 or message.topic() not in started_topics and message.offset() != 10:
                FAILURES.append(f"{group_id} started at offset={message.offset()}")
            started_topics.add(message.topic())

    def clear_partitions(_, partitions):
        started_topics.difference_update(partition.topic for partition in partitions)

    while time.monotonic() < DEADLINE:
        topics = random.sample(TOPICS, 2)
        if mode == "assign":
            consumer.incremental_unassign(consumer.assignment())
            started_topics.clear()
        for position, topic in enumerate(topics):
            if mode == "assign":
                consumer.incremental_assign([TopicPartition(topic, 0)])
            else:
                consumer.subscribe(topics[:position + 1], on_assign=clear_partitions, on_revoke=clear_partitions)
            poll_once(random.choice([0, 0, 0.01, 0.2]))
        stall_time = time.monotonic() + STALL_TIMEOUT_SECONDS
        while not started_topics.issuperset(topics):
            if time.monotonic() > stall_time:
                FAILURES.append(f"{group_id} stalled: started_topics={started_topics} topics={topics} errors={list(errors)}")
                return
            poll_once(0.02)
        COUNTS[mode] += 1


members = [threading.Thread(target=run_member, args=(mode, index)) for mode in MODE_CONFIGS for index in range(6)]
for member in members:
    member.start()
for member in members:
    member.join()
print(json.dumps({"version": VERSION, "counts": COUNTS, "failures": FAILURES}), flush=True)
os._exit(0)
