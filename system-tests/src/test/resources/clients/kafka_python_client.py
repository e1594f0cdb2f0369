"""A client program for ClientMatrixTest, on kafka-python. ClientProgram states the contract."""

import sys

from kafka import KafkaConsumer, KafkaProducer


def produce_lines(bootstrap, topic):
    producer = KafkaProducer(bootstrap_servers=bootstrap, acks="all")
    values = (line.strip().encode() for line in sys.stdin)
    futures = [producer.send(topic, key=value, value=value) for value in values]
    for future in futures:
        future.get()


def consume_records(bootstrap, topic):
    consumer = KafkaConsumer(
        topic,
        bootstrap_servers=bootstrap,
        group_id=topic,
        auto_offset_reset="earliest",
        auto_commit_interval_ms=500,
    )
    while True:
        for records in consumer.poll(timeout_ms=200).values():
            for record in records:
                print(record.partition, record.offset, record.value.decode(), flush=True)


if __name__ == "__main__":
    mode, bootstrap, topic = sys.argv[1:]
    (produce_lines if mode == "produce" else consume_records)(bootstrap, topic)
