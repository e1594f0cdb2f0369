"""One librdkafka client that writes a trace for check_traces.py. Arguments: name, directory."""
import json
import os
import random
import sys
import time
import zlib

from confluent_kafka import Consumer, KafkaException, Producer

name, directory = sys.argv[1:3]
base_config = json.load(open(f"{directory}/librdkafka.json"))
trace = open(f"{directory}/{name}.trace", "w")


def is_stopped(role):
    return os.path.exists(f"{directory}/stop-{role}")


def send_record(producer, topic, record_id):
    value = f"{record_id} ".encode() + random.randbytes(random.randrange(200)) * 3
    key, start_ms = f"k{int(random.random() ** 3 * 5000)}", int(time.time() * 1000)

    def write_result(error, message):
        if error:
            trace.write(f"F {topic} {record_id} {error}\n")
            return
        offset = -1 if message.offset() is None else message.offset()
        trace.write(f"A {topic} {message.partition()} {offset} {record_id} {zlib.crc32(value)} {key} "
                    f"{start_ms} {start_ms} {int(time.time() * 1000)}\n")

    producer.produce(topic, value, key, timestamp=start_ms, on_delivery=write_result)


def produce_records(topic, config):
    producer, sequence = Producer(base_config | config), 0
    while not is_stopped("producers"):
        for _ in range(5):
            send_record(producer, topic, f"{name}:{sequence}:-")
            sequence += 1
        producer.poll(0)
        time.sleep(0.01)
    if producer.flush(100):
        trace.write("E sends outstanding after 100 s\n")


def produce_transactions():
    sequence = transaction = 0
    while not is_stopped("producers"):
        try:
            producer = Producer(base_config | {"transactional.id": name})
            producer.init_transactions()
            while not is_stopped("producers"):
                transaction += 1
                producer.begin_transaction()
                for _ in range(random.randint(1, 20)):
                    sequence += 1
                    send_record(producer, "txn", f"{name}:{sequence}:{transaction}")
                producer.flush()
                commits = random.random() < 0.75
                (producer.commit_transaction if commits else producer.abort_transaction)()
                trace.write(f"T {name}:{transaction} {'committed' if commits else 'aborted'}\n")
                time.sleep(0.05)
        except (KafkaException, SystemError) as error:
            trace.write(f"E {error}\n")


def consume_records():
    consumer = Consumer(base_config | {"group.id": name, "auto.offset.reset": "earliest", "check.crcs": True})
    consumer.subscribe(["keyed", "txn", "compact", "large", "stamped", "homed"], on_assign=lambda _, partitions: [
        trace.write(f"P {p.topic} {p.partition} -1\n") for p in partitions])
    while not is_stopped("consumers"):
        message = consumer.poll(0.1)
        if message is None:
            continue
        if message.error():
            trace.write(f"E {message.error()}\n")
            continue
        value = message.value()
        trace.write(f"R {message.topic()} {message.partition()} {message.offset()} {value[:60].split(b' ')[0].decode()} "
                    f"{zlib.crc32(value)} {message.key().decode()} {message.timestamp()[1]}\n")
    trace.flush()
    consumer.close()


{
    "ridempotent": lambda: produce_records("keyed", {"enable.idempotence": True, "compression.type": "zstd"}),
    "plainr": lambda: produce_records("keyed", {"linger.ms": 0}),
    "rtxn": produce_transactions,
    "group-rdkafka-0": consume_records,
}[name]()
trace.close()
