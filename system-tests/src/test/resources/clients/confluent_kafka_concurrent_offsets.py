"""Runs transactions of offsets in many producers. Each input line waits for a further commit of every producer."""

import os
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

PRODUCER_COUNT = 48
STEP_TIMEOUT_SECONDS = 25

bootstrap, name = sys.argv[1:]
commit_counts = [0] * PRODUCER_COUNT
calls = [""] * PRODUCER_COUNT


def run_transactions(index):
    group_metadata = Consumer({"group.id": f"{name}-{index}"}).consumer_group_metadata()
    producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": f"{name}-{index}", "log_level": 0})
    producer.init_transactions(60)
    while True:
        producer.begin_transaction()
        try:
            calls[index] = "send_offsets_to_transaction"
            producer.send_offsets_to_transaction([TopicPartition(name, 0, 1)], group_metadata, 10)
            calls[index] = "commit_transaction"
            producer.commit_transaction(60)
            commit_counts[index] += 1
        except KafkaException:
            calls[index] = "abort_transaction"
            producer.abort_transaction(60)


for producer_index in range(PRODUCER_COUNT):
    threading.Thread(target=run_transactions, args=(producer_index,), daemon=True).start()
for line in sys.stdin:
    previous_counts = list(commit_counts)
    deadline = time.monotonic() + STEP_TIMEOUT_SECONDS
    while blocked_calls := [call for call, count, previous in zip(calls, commit_counts, previous_counts) if count < previous + 2]:
        if time.monotonic() > deadline:
            print(f"blocked_calls={blocked_calls}", flush=True)
            os._exit(1)
        time.sleep(0.1)
    print(f"completed={int(line)}", flush=True)
