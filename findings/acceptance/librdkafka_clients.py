"""Records librdkafka clients for check_trace.py. Arguments: BOOTSTRAP DIRECTORY."""
import faulthandler
import itertools
import json
import os
import random
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition

DIRECTORY = Path(sys.argv[2])
OUTPUT = open(DIRECTORY / "librdkafka.jsonl", "w", buffering=1)
OUTPUT_LOCK, STOPPING, NUMBERS, PROGRESS_TIMES = threading.Lock(), threading.Event(), itertools.count(1), {}
CLIENTS = []  # Replaced clients stay alive, so that their late requests are tested and no close() blocks the process.
CONFIG = {"bootstrap.servers": sys.argv[1], "topic.metadata.refresh.interval.ms": 4000, "socket.timeout.ms": 8000}


def record_event(event_type, actor, start_time, **fields):
    with OUTPUT_LOCK:
        OUTPUT.write(json.dumps({"type": event_type, "actor": actor, "start": start_time, "end": time.monotonic(), **fields}) + "\n")


def start_actor(actor, task):
    def repeat_task():
        while not STOPPING.is_set() or "copy" in actor or "tail" in actor:
            try:
                task(actor)
            except Exception as error:
                record_event("error", actor, time.monotonic(), error=str(error))
                time.sleep(0.2)
    PROGRESS_TIMES[actor] = 0
    threading.Thread(target=repeat_task, daemon=True).start()


def send_record(producer, actor, topic, transaction=None):
    number, start_time = next(NUMBERS), time.monotonic()
    record_id, partition = f"r{number}", random.randrange(8 if topic == "events" else 4)
    key = f"k{random.randrange(40)}" if topic == "table" else None
    value = None if key and random.random() < 0.25 else record_id * random.randint(1, 20)
    record_event("invoke", actor, start_time, id=record_id, number=number, topic=topic, partition=partition, key=key,
                 size=len(value) if value else -1, transaction=transaction)

    def record_result(error, message):
        offset = -1 if message.offset() is None else message.offset()
        record_event("result", actor, start_time, id=record_id, offset=None if error else offset, error=error and str(error))
        if not error and not transaction:
            PROGRESS_TIMES[actor] = start_time
    producer.produce(topic, value, key, partition, on_delivery=record_result, headers={"id": record_id})
    producer.poll(0)


def run_writer(actor):
    idempotent = "plain" not in actor
    producer = Producer({**CONFIG, "enable.idempotence": idempotent, "compression.type": "snappy"})
    while not STOPPING.wait(0.01):
        send_record(producer, actor, random.choice(["events", "table"]) if idempotent else "events")
    producer.flush(30)


def run_transactions(actor):
    producer = Producer({**CONFIG, "transactional.id": actor, "transaction.timeout.ms": 10000, "compression.type": "gzip"})
    CLIENTS.append(producer)
    producer.init_transactions(30)
    while not STOPPING.is_set():
        transaction, start_time = f"{actor}/{next(NUMBERS)}", time.monotonic()
        producer.begin_transaction()
        for _ in range(random.randint(1, 12)):
            send_record(producer, actor, random.choice(["events", "table"]), transaction)
            time.sleep(0.01)
        if random.random() < 0.25:
            producer.abort_transaction(30)
        else:
            record_event("commit_invoked", actor, time.monotonic(), transaction=transaction)
            producer.commit_transaction(30)
            record_event("committed", actor, start_time, transaction=transaction)
        PROGRESS_TIMES[actor] = start_time


def consume_records(consumer):
    messages = consumer.consume(5000, 0.2)
    for message in messages:
        if message.error():
            record_event("consumer_error", threading.current_thread().name, time.monotonic(), error=str(message.error()))
    return [message for message in messages if not message.error()]


def run_copy(actor):
    producer = Producer({**CONFIG, "transactional.id": actor, "transaction.timeout.ms": 15000})
    CLIENTS.append(producer)
    producer.init_transactions(30)
    consumer = Consumer({**CONFIG, "group.id": "copy-rd", "enable.auto.commit": False, "auto.offset.reset": "earliest",
                         "session.timeout.ms": 8000, "heartbeat.interval.ms": 1000, "max.poll.interval.ms": 8000})
    consumer.subscribe(["events"])
    try:
        while True:
            start_time = time.monotonic()
            message = consumer.poll(0.2)  # consume() can return records from before a rebalance within the same call.
            if message is None or message.error():
                continue
            membership, messages = consumer.consumer_group_metadata(), [message]
            while len(messages) < 3000 and (message := consumer.poll(0)) and not message.error():
                messages.append(message)
            producer.begin_transaction()
            for message in messages:
                producer.produce("copy-rd", partition=message.partition() % 4, headers={"id": f"{message.partition()}:{message.offset()}"})
            offsets = {message.partition(): message.offset() + 1 for message in messages}
            choice = -1 if STOPPING.is_set() else random.randrange(300)
            time.sleep(10 * (choice == 0))
            producer.send_offsets_to_transaction([TopicPartition("events", *entry) for entry in offsets.items()], membership, 30)
            time.sleep(10 * (choice == 1))
            if choice == 2:
                return producer.abort_transaction(30)
            producer.commit_transaction(30)
            PROGRESS_TIMES[actor] = start_time
            time.sleep(0.1)
    finally:
        CLIENTS.append(consumer)
        consumer.pause(consumer.assignment())


def run_tail(actor):
    consumer = Consumer({**CONFIG, "group.id": actor, "enable.auto.commit": False, "auto.offset.reset": "error", "check.crcs": True})
    consumer.assign([TopicPartition("events", partition, 0) for partition in range(8)])
    while True:
        start_time, records_by_partition = time.monotonic(), {}
        for message in consume_records(consumer):
            records_by_partition.setdefault(message.partition(), []).append([message.offset(), message.headers()[0][1].decode()])
            PROGRESS_TIMES[actor] = start_time
        for partition, records in records_by_partition.items():
            record_event("read", actor, start_time, topic="events", partition=partition, committed=True, records=records)


for name, function in {"rd-idempotent": run_writer, "rd-plain": run_writer, "rd-transaction": run_transactions,
                       "rd-copy-0": run_copy, "rd-copy-1": run_copy, "rd-tail": run_tail}.items():
    start_actor(name, function)
while True:
    faulthandler.dump_traceback_later(30)
    (DIRECTORY / "librdkafka.new").write_text(json.dumps(PROGRESS_TIMES))
    os.rename(DIRECTORY / "librdkafka.new", DIRECTORY / "librdkafka.progress")
    if (DIRECTORY / "stop").exists():
        STOPPING.set()
    time.sleep(0.3)
