"""A client program for ClientMatrixTest, on current librdkafka. ClientProgram states the contract."""

import sys

from confluent_kafka import Consumer, Producer


def produce_lines(bootstrap, topic):
    errors = []

    def record_error(error, _message):
        if error:
            errors.append(error)

    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True})
    for line in sys.stdin:
        producer.produce(topic, key=line.strip(), value=line.strip(), on_delivery=record_error)
        producer.poll(0)
    producer.flush()
    if errors:
        sys.exit(f"{len(errors)} deliveries failed: {errors[0]}")


def consume_records(bootstrap, topic, group_protocol):
    consumer = Consumer({
        "bootstrap.servers": bootstrap,
        "group.id": topic,
        "group.protocol": group_protocol,
        "auto.offset.reset": "earliest",
        "auto.commit.interval.ms": 500,
    })
    consumer.subscribe([topic])
    while True:
        message = consumer.poll(1)
        if message is not None and message.error():
            sys.exit(str(message.error()))
        if message is not None:
            print(message.partition(), message.offset(), message.value().decode(), flush=True)


if __name__ == "__main__":
    group_protocol, mode, bootstrap, topic = sys.argv[1:]
    if mode == "produce":
        produce_lines(bootstrap, topic)
    else:
        consume_records(bootstrap, topic, group_protocol)
