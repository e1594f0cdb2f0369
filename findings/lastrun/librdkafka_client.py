"""Records one librdkafka client with the fields that check_trace.py names. Arguments: BOOTSTRAP DIRECTORY ACTOR [TOPIC...]."""
import faulthandler
import itertools
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition

DIRECTORY, ACTOR, PARTITION_COUNT = Path(sys.argv[2]), sys.argv[3], 6
OUTPUT = open(DIRECTORY / f"{os.getpid()}.trace", "a", buffering=1)
IDS = (f"r{os.getpid()}-{number}" for number in itertools.count())
CONFIG = {"bootstrap.servers": sys.argv[1], "socket.timeout.ms": 8000, "socket.connection.setup.timeout.ms": 8000}
TRANSACTION_CONFIG = {**CONFIG, "transactional.id": ACTOR, "transaction.timeout.ms": 10000, "linger.ms": 1, "debug": "eos"}
is_stopping = (DIRECTORY / "stop").exists
faulthandler.enable()
faulthandler.register(signal.SIGQUIT)


def write_event(event_type, start_time, *fields):
    OUTPUT.write(json.dumps([event_type, ACTOR, start_time, time.monotonic(), *fields]) + "\n")


def send_record(producer, transaction=None):
    record_id, partition, start_time = next(IDS), random.randrange(PARTITION_COUNT), time.monotonic()

    def record_result(error, message):
        if not error:
            write_event("Ack", start_time, record_id, -1 if message.offset() is None else message.offset())
        elif not transaction:
            write_event("SendError", start_time, record_id, str(error))
    write_event("Send", start_time, record_id, partition, transaction)
    producer.produce("input", record_id, partition=partition, on_delivery=record_result)
    producer.poll(0)


def retry_call(function, *arguments):
    while True:
        try:
            return function(*arguments, 30)
        except KafkaException as error:
            if not error.args[0].retriable():
                raise
            write_event("Error", time.monotonic(), False, f"{function.__name__}: {error}")
            time.sleep(0.1)


def abort_after_error(producer, error):
    if not error.args[0].txn_requires_abort() and error.args[0].code() != KafkaError._STATE:
        raise error
    write_event("Error", time.monotonic(), False, str(error))
    retry_call(producer.abort_transaction)


def run_idempotent():
    producer = Producer({**CONFIG, "enable.idempotence": True, "linger.ms": 0})
    while not is_stopping():
        send_record(producer)
        time.sleep(0.01)
    producer.flush(60)


def run_transactions():
    producer = Producer(TRANSACTION_CONFIG)
    retry_call(producer.init_transactions)
    while not is_stopping():
        transaction, commits = next(IDS), random.random() < 0.5
        producer.begin_transaction()
        try:
            for _ in range(random.randint(1, 12)):
                send_record(producer, transaction)
                time.sleep(random.choice([0, 0.002, 0.02]))
            start_time = time.monotonic()
            write_event("EndStart", start_time, transaction, commits)
            retry_call(producer.commit_transaction if commits else producer.abort_transaction)
            write_event("EndResult", start_time, transaction, commits)
        except KafkaException as error:
            abort_after_error(producer, error)


def run_member():
    """Consumes for up to 30 s, and then closes or exits without closing."""
    group, protocol, member = ACTOR.split("/")
    config = {**CONFIG, "group.id": group, "enable.auto.commit": False, "auto.offset.reset": "earliest", "debug": "cgrp"}
    config.update({"group.protocol": "consumer"} if protocol == "consumer" else {"session.timeout.ms": 8000, "heartbeat.interval.ms": 1000})
    config.update({"group.instance.id": member} if "static" in member else {})
    config.update({"partition.assignment.strategy": "cooperative-sticky"} if protocol == "cooperative" else {})
    producer, offsets_by_partition = Producer(TRANSACTION_CONFIG) if group.startswith("copy") else None, {}
    if producer is not None:
        retry_call(producer.init_transactions)
    consumer, deadline = Consumer(config), time.monotonic() + random.uniform(2, 30)
    write_event("Join", time.monotonic())
    consumer.subscribe(["input"], on_revoke=lambda _, revoked: [offsets_by_partition.pop(entry.partition, None) for entry in revoked])
    while is_stopping() or (DIRECTORY / "pause-departures").exists() or time.monotonic() < deadline:
        time.sleep(0.2)
        offsets_by_partition.clear()
        start_time = time.monotonic()
        while (message := consumer.poll(0)) is not None:
            if not message.error():
                offsets_by_partition.setdefault(message.partition(), []).append(message.offset())
            elif message.error().fatal() or message.error().code() == KafkaError._FATAL:
                raise KafkaException(message.error())
            else:
                write_event("Error", start_time, False, str(message.error()))
        if not offsets_by_partition:
            continue
        membership = consumer.consumer_group_metadata()
        ranges = [[partition, offsets[0], offsets[-1] + 1, len(offsets)] for partition, offsets in offsets_by_partition.items()]
        write_event("Poll", start_time, ranges)
        time.sleep(2.5 * (random.randrange(30) == 0))
        positions, start_time = [TopicPartition("input", partition, end) for partition, _, end, _ in ranges], time.monotonic()
        try:
            if producer is None:
                results = consumer.commit(offsets=positions, asynchronous=False)
                write_event("Commit", start_time, [entry for entry in ranges if any(result.partition == entry[0] and not result.error for result in results)])
                continue
            producer.begin_transaction()
            for partition, offsets in offsets_by_partition.items():
                for offset in offsets:
                    producer.produce(group, str(offset), partition=partition)
            retry_call(producer.send_offsets_to_transaction, positions, membership)
            if random.random() < 0.75:
                retry_call(producer.commit_transaction)
                write_event("Commit", start_time, ranges)
                continue
            retry_call(producer.abort_transaction)
        except KafkaException as error:
            if producer is None:
                write_event("Error", start_time, False, str(error))
                continue
            abort_after_error(producer, error)
        for partition, start, _, _ in ranges:
            consumer.seek(TopicPartition("input", partition, start))
    if random.random() < 0.6:
        consumer.close()


def scan_topics():
    for isolation, topics in (("committed", sys.argv[4:]), ("uncommitted", ["input"])):
        consumer = Consumer({**CONFIG, "group.id": "scan", "enable.auto.commit": False, "enable.partition.eof": True, "isolation.level": "read_" + isolation, "check.crcs": True})
        records = {(topic, partition): [] for topic in topics for partition in range(PARTITION_COUNT)}
        consumer.assign([TopicPartition(*key, 0) for key in records])
        while records:
            message = consumer.poll()
            if (key := (message.topic(), message.partition())) not in records:
                continue
            if not message.error():
                records[key].append([message.offset(), message.value().decode()])
            elif message.error().code() == KafkaError._PARTITION_EOF:
                write_event("Scan", 0, isolation, *key, records.pop(key))


try:
    (scan_topics if ACTOR == "scan" else run_member if "/" in ACTOR else run_idempotent if "idempotent" in ACTOR else run_transactions)()
except Exception as failure:
    write_event("Error", time.monotonic(), True, f"{failure} {failure.__cause__}")
    time.sleep(2)
os._exit(0)
