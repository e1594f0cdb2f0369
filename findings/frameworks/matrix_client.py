"""The Python clients of client-matrix.py, which describes the trace. Arguments: JSON_CONFIG_FILE NAME STOP_FILE."""
import asyncio
import itertools
import json
import logging
import os
import random
import ssl
import sys
import threading
import time

CONFIG, NAME, STOP_FILE = json.load(open(sys.argv[1])), *sys.argv[2:4]
PARTITION_COUNT = 6
logging.basicConfig(level=logging.WARNING, format="%(asctime)s %(name)s %(message)s")


def print_event(*fields):
    os.write(1, (" ".join(map(str, fields)).replace("\n", " ") + "\n").encode())


def is_stopped():
    return os.path.exists(STOP_FILE)


def generate_ids(kind):
    session = time.monotonic_ns()
    return itertools.takewhile(lambda _: not is_stopped(), (f"{kind}{NAME}.{session}:{sequence}" for sequence in itertools.count()))


def iterate_session():
    deadline = time.monotonic() + random.uniform(0, 60)
    while time.monotonic() < deadline or is_stopped():
        yield


def choose_delay_seconds():
    return 0.2 if random.random() < 0.1 else 0.003


def start_role(function, *arguments):
    def repeat_role():
        while True:
            time.sleep(0.3)
            try:
                asyncio.run(function(*arguments)) if asyncio.iscoroutinefunction(function) else function(*arguments)
            except BaseException as error:
                print_event("ERROR", function.__name__, repr(error))
    threading.Thread(target=repeat_role).start()


def write_transactions(producer, send_record):
    producer.init_transactions()
    for transaction in generate_ids("T"):
        producer.begin_transaction()
        record_count = random.randint(1, 6)
        for index in range(record_count):
            send_record(producer, f"{transaction}:{index}")
            time.sleep(random.uniform(0, 0.008))
        if random.random() < 0.25:
            producer.abort_transaction()
        else:
            print_event("COMMITTING", transaction, record_count)
            producer.commit_transaction()
            print_event("COMMITTED", transaction)
        time.sleep(random.choice((0, 0.1)))
    threading.Event().wait()


def start_librdkafka():
    from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition, libversion

    def send_record(producer, value):
        producer.produce("events", value, value, random.randrange(PARTITION_COUNT), on_delivery=lambda error, message:
                         print_event("ERROR", "send", error) if error else print_event("ACK", value, message.partition(), message.offset()))
        producer.poll(0)

    def write_records():
        producer = Producer(CONFIG | {"enable.idempotence": True})
        for record_id in generate_ids("I"):
            send_record(producer, f"{record_id}:0")
            time.sleep(choose_delay_seconds())
        producer.flush()
        threading.Event().wait()

    def read_group(protocol):
        consumer = Consumer(CONFIG | {"group.id": f"{NAME}-{protocol}", "auto.offset.reset": "earliest", "enable.auto.offset.store": False}
                            | ({"group.protocol": protocol} if protocol == "consumer" else {}))
        consumer.subscribe(["events"])
        try:
            for _ in iterate_session():
                if (message := consumer.poll(0.2)) is None:
                    continue
                if message.error():
                    raise KafkaException(message.error())
                print_event("READ", f"{NAME}-{protocol}", message.partition(), message.offset(), message.value().decode())
                consumer.store_offsets(message)
        finally:
            consumer.close()

    def follow_partitions():
        consumer = Consumer(CONFIG | {"group.id": "unused", "auto.offset.reset": "error", "enable.auto.commit": False})
        consumer.assign([TopicPartition("events", index, 0) for index in range(PARTITION_COUNT)])
        next_offsets = [0] * PARTITION_COUNT
        while True:
            if (message := consumer.poll(0.2)) is None:
                continue
            if message.error():
                print_event("ERROR", "follower", message.error())
            else:
                print_event("SCAN", message.partition(), next_offsets[message.partition()], message.offset() + 1, message.offset())
                print_event("READ", f"{NAME}-follower", message.partition(), message.offset(), message.value().decode())
                next_offsets[message.partition()] = message.offset() + 1

    def copy_records():
        producer = Producer(CONFIG | {"transactional.id": f"copy-{NAME}"})
        producer.init_transactions()
        consumer = Consumer(CONFIG | {"group.id": f"copy-{NAME}", "auto.offset.reset": "earliest", "enable.auto.commit": False})
        consumer.assign([TopicPartition("events", index) for index in range(PARTITION_COUNT)])
        try:
            for _ in iterate_session():
                if messages := [message for message in consumer.consume(5000, 0.2) if not message.error()]:
                    producer.begin_transaction()
                    for message in messages:
                        producer.produce("copies", str(message.offset()), f"copy-{NAME}", message.partition())
                    offsets = {message.partition(): message.offset() + 1 for message in messages}
                    producer.send_offsets_to_transaction([TopicPartition("events", *entry) for entry in offsets.items()], consumer.consumer_group_metadata(), 20)
                    producer.commit_transaction(20)
        finally:
            consumer.close()

    start_role(write_records)
    start_role(lambda: write_transactions(Producer(CONFIG | {"transactional.id": NAME}), send_record))
    start_role(copy_records)
    start_role(follow_partitions)
    for protocol in (("classic", "consumer") if libversion()[1] >= 0x020c0000 else ("classic",)) * 2:
        start_role(read_group, protocol)


def create_python_config():
    config = {"bootstrap_servers": CONFIG["bootstrap.servers"]}
    if "sasl.username" in CONFIG:
        config |= {"security_protocol": "SASL_SSL", "ssl_context": ssl.create_default_context(cafile=CONFIG["ssl.ca.location"]),
                   "sasl_mechanism": CONFIG["sasl.mechanism"], "sasl_plain_username": CONFIG["sasl.username"], "sasl_plain_password": CONFIG["sasl.password"]}
    return config


def print_records(records_by_partition):
    for record in itertools.chain(*records_by_partition.values()):
        print_event("READ", NAME, record.partition, record.offset, record.value.decode())


def start_kafka_python():
    from kafka import KafkaConsumer, KafkaProducer, TopicPartition
    config = create_python_config()

    def send_record(producer, value):
        future = producer.send("events", value.encode(), value.encode(), partition=random.randrange(PARTITION_COUNT))
        future.add_callback(lambda result: print_event("ACK", value, result.partition, result.offset))
        future.add_errback(lambda error: print_event("ERROR", "send", repr(error)))

    def write_records():
        producer = KafkaProducer(**config, enable_idempotence=True)
        for record_id in generate_ids("I"):
            send_record(producer, f"{record_id}:0")
            time.sleep(choose_delay_seconds())
        producer.flush()
        threading.Event().wait()

    def read_group():
        consumer = KafkaConsumer("events", **config, group_id=NAME, auto_offset_reset="earliest", isolation_level="read_committed")
        try:
            for _ in iterate_session():
                print_records(consumer.poll(200))
        finally:
            consumer.close()

    def scan_partition():
        consumer = KafkaConsumer(**config, auto_offset_reset="none", isolation_level="read_committed")
        try:
            partition, offsets = TopicPartition("events", random.randrange(PARTITION_COUNT)), []
            consumer.assign([partition])
            end_offset = consumer.end_offsets([partition])[partition]
            consumer.seek(partition, start_offset := random.randint(0, end_offset))
            while consumer.position(partition) < end_offset:
                offsets += [record.offset for record in consumer.poll(200).get(partition, [])]
            print_event("SCAN", partition.partition, start_offset, consumer.position(partition), *offsets)
        finally:
            consumer.close()

    for role in (write_records, read_group, read_group, scan_partition, lambda: write_transactions(KafkaProducer(**config, transactional_id=NAME), send_record)):
        start_role(role)


def start_aiokafka():
    from aiokafka import AIOKafkaConsumer, AIOKafkaProducer
    config = create_python_config()

    async def send_record(producer, value):
        future = await producer.send("events", value.encode(), value.encode(), random.randrange(PARTITION_COUNT))
        future.add_done_callback(lambda _: print_event("ERROR", "send", repr(future.exception())) if future.exception()
                                 else print_event("ACK", value, future.result().partition, future.result().offset))

    async def write_records():
        async with AIOKafkaProducer(**config, enable_idempotence=True) as producer:
            for record_id in generate_ids("I"):
                await send_record(producer, f"{record_id}:0")
                await asyncio.sleep(choose_delay_seconds())

    async def commit_transactions():
        async with AIOKafkaProducer(**config, transactional_id=NAME) as producer:
            for transaction in generate_ids("T"):
                async with producer.transaction():
                    for index in range(4):
                        await send_record(producer, f"{transaction}:{index}")
                    print_event("COMMITTING", transaction, 4)
                print_event("COMMITTED", transaction)
                await asyncio.sleep(0.1)

    async def read_group():
        async with AIOKafkaConsumer("events", **config, group_id=NAME, auto_offset_reset="earliest", isolation_level="read_committed") as consumer:
            for _ in iterate_session():
                print_records(await consumer.getmany(timeout_ms=200))

    for role in (write_records, commit_transactions, read_group, read_group):
        start_role(role)


{"librdkafka": start_librdkafka, "kafka_python": start_kafka_python, "aiokafka": start_aiokafka}[NAME.split("-")[0]]()
threading.Event().wait()
