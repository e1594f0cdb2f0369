"""The Python clients of resize-and-kill.py, which states the contract. Arguments: LIBRARY MODE BOOTSTRAP TOPIC."""
import itertools
import sys
import time

library, mode, bootstrap, topic = sys.argv[1:]


def get_time_ms():
    return time.time_ns() // 1_000_000


def print_value(value):
    print(value.decode(), get_time_ms(), flush=True)


def produce_records(send_records):
    """send_records takes pairs of a key and a value, and returns their errors."""
    for call_index in itertools.count():
        start_time_ms = get_time_ms()
        values = [b"%d:%d" % (call_index, index) for index in range(10)]
        errors = send_records([(None if index % 2 else value, value) for index, value in enumerate(values)])
        print(call_index, start_time_ms, get_time_ms(), next((repr(error) for error in errors if error), "ok"), flush=True)
        time.sleep(0.02)


def run_librdkafka():
    from confluent_kafka import Consumer, Producer

    def send_records(records):
        errors = []
        for key, value in records:
            producer.produce(topic, value, key, on_delivery=lambda error, _: errors.append(error))
        producer.flush()
        return errors

    if mode == "produce":
        producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
        produce_records(send_records)
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    while True:
        if (message := consumer.poll(1)) is not None and not message.error():
            print_value(message.value())


def run_kafka_python():
    from kafka import KafkaConsumer, KafkaProducer

    def send_records(records):
        futures = [producer.send(topic, value, key) for key, value in records]
        producer.flush()
        return [future.exception for future in futures]

    if mode == "produce":
        producer = KafkaProducer(bootstrap_servers=bootstrap, enable_idempotence=True)
        produce_records(send_records)
    for message in KafkaConsumer(topic, bootstrap_servers=bootstrap, group_id=topic, auto_offset_reset="earliest"):
        print_value(message.value)


{"librdkafka": run_librdkafka, "kafka-python": run_kafka_python}[library]()
