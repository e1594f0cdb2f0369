"""librdkafka clients that write the events of AuditClients.java. Arguments: BOOTSTRAP DIRECTORY."""
import json
import os
import random
import sys
import threading
import time
import zlib
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

DIRECTORY = Path(sys.argv[2])
CONFIG = {"bootstrap.servers": sys.argv[1]}
TOPICS = ["plain", "compact", "both", "altered", "sized"]
output, lock, progress_times = open(DIRECTORY / "librdkafka.jsonl", "w"), threading.Lock(), {}


def is_running():
    return not (DIRECTORY / "stop").exists()


def record_event(event_type, start_time, *fields):
    with lock:
        print(json.dumps([event_type, threading.current_thread().name, start_time, time.monotonic(), fields]), file=output)


def record_progress():
    progress_times[threading.current_thread().name] = time.monotonic()


def compute_checksum(value):
    return -1 if value is None else zlib.crc32(value)


def send_records(producer, producer_name, transaction):
    topic, index = random.choice(TOPICS), random.randrange(2)
    for _ in range(random.randint(1, 8)):
        record_id, timestamp = os.urandom(8).hex(), int(time.time() * 1000)
        key, value = f"k{(timestamp // 500 + random.randrange(60)) % 100000}", random.choice([None, os.urandom(100), b"x" * 150])
        record_event("send", time.monotonic(), record_id, f"{topic}-{index}", key, compute_checksum(value), timestamp, transaction, producer_name)
        producer.produce(topic, value, key, index, timestamp=timestamp, headers={"id": record_id}, on_delivery=lambda error, message, record_id=record_id:
                         record_event("ack", time.monotonic(), record_id, -1 if error or message.offset() is None else message.offset(), error and str(error)))


def run_producer():
    producer = Producer({**CONFIG, "enable.idempotence": True, "compression.type": random.choice(["none", "gzip", "snappy", "lz4", "zstd"])})
    producer_name = os.urandom(4).hex()
    for _ in range(1000):
        if is_running():
            send_records(producer, producer_name, None)
            time.sleep(0.04)
            if producer.poll(0):
                record_progress()
    producer.flush(120)


def run_transactions():
    producer = Producer({**CONFIG, "transactional.id": "txn-librdkafka", "transaction.timeout.ms": 25000, "compression.type": "snappy"})
    producer.init_transactions(30)
    while is_running():
        transaction, commit = f"txn-librdkafka:{time.monotonic_ns()}", random.random() < 0.6
        producer.begin_transaction()
        for _ in range(random.randint(1, 4)):
            send_records(producer, transaction, transaction)
            time.sleep(random.random() / 15)
        producer.flush(30)
        record_event("end_request", time.monotonic(), transaction, commit)
        (producer.commit_transaction if commit else producer.abort_transaction)(30)
        record_event("end_result", time.monotonic(), transaction, commit)
        record_progress()


def record_message(message, positions, start_time):
    partition = f"{message.topic()}-{message.partition()}"
    row = [message.offset(), message.headers()[0][1].decode(), message.timestamp()[1], compute_checksum(message.value())]
    record_event("read", start_time, partition, positions.get(partition, message.offset()), message.offset() + 1, True, [row], [])
    positions[partition] = message.offset() + 1
    record_progress()


def run_consumer(subscribe):
    start_time, positions = time.monotonic(), {}
    consumer = Consumer({**CONFIG, "group.id": f"librdkafka-{subscribe}", "auto.offset.reset": "earliest", "enable.auto.commit": subscribe,
                         "enable.partition.eof": not subscribe})
    if subscribe:
        consumer.subscribe(TOPICS, on_assign=lambda *_: positions.clear())
    else:
        topic, index = random.choice(TOPICS[1:]), random.randrange(2)
        positions[f"{topic}-{index}"] = 0
        consumer.assign([TopicPartition(topic, index, -2)])
    while is_running() and time.monotonic() < start_time + 100:
        message = consumer.poll(0.5)
        if message is not None and message.error():
            if message.error().code() == KafkaError._PARTITION_EOF:
                break
            record_event("error", start_time, str(message.error()))
        elif message is not None:
            record_message(message, positions, start_time)
    consumer.close()


def repeat_task(task):
    while is_running():
        try:
            task()
        except Exception as error:
            record_event("error", time.monotonic(), repr(error))
        time.sleep(1)


tasks = {"producer-librdkafka": run_producer, "txn-librdkafka": run_transactions,
         "group-librdkafka-0": lambda: run_consumer(True), "scan-librdkafka": lambda: run_consumer(False)}
progress_times.update(dict.fromkeys(tasks, 0))
threads = [threading.Thread(target=repeat_task, args=[task], name=name) for name, task in tasks.items()]
for thread in threads:
    thread.start()
while is_running():
    (DIRECTORY / "librdkafka.new").write_text(json.dumps(progress_times))
    os.rename(DIRECTORY / "librdkafka.new", DIRECTORY / "librdkafka.progress")
    time.sleep(0.3)
for thread in threads:
    thread.join(15)
with lock:
    output.close()
    os._exit(0)
