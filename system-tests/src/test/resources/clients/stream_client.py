"""A client program for HomeBrokerTest, on kafka-python. StreamClient states the contract."""

import itertools
import os
import select
import sys
import threading

from kafka import KafkaConsumer, KafkaProducer

RECORDS_PER_CALL = 10
CALL_INTERVAL_S = 0.02


def print_line(line):
    os.write(1, f"{line}\n".encode())


def consume_records(consumer):
    for record in consumer:
        print_line(f"received {record.value.decode()}")


def run_client(bootstrap, topic):
    consumer = KafkaConsumer(topic, bootstrap_servers=bootstrap, client_id="stream", group_id=topic)
    while not consumer.assignment():
        consumer.poll(timeout_ms=1000)
    for partition in consumer.assignment():
        consumer.position(partition)
    threading.Thread(target=consume_records, args=[consumer]).start()
    producer = KafkaProducer(bootstrap_servers=bootstrap, client_id="stream")
    values = itertools.count()
    while not select.select([sys.stdin], [], [], CALL_INTERVAL_S)[0]:
        for value in itertools.islice(values, RECORDS_PER_CALL):
            future = producer.send(topic, str(value).encode())
            future.add_callback(lambda _, value=value: print_line(f"acknowledged {value}"))
            future.add_errback(lambda _, value=value: print_line(f"failed {value}"))
    producer.flush()
    print_line("stopped")


if __name__ == "__main__":
    run_client(*sys.argv[2:])
