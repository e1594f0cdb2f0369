"""One run of a librdkafka application for run.py, until its standard input ends.

Arguments: produce|consume BOOTSTRAP NAME TOPICS_FILE OUTPUT_FILE
Each output line is: OUTCOME TOPIC PARTITION OFFSET VALUE SEND_TIME_MS OUTCOME_TIME_MS
"""

import itertools
import random
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer

RECORDS_PER_SECOND = 1000
PARTITION_COUNT = 2
# librdkafka sends one request for each partition, and Kafka answers those of a connection one at a time.
PRODUCER_COUNT = 10


def print_record(output, outcome, message):
    print(outcome, message.topic(), message.partition(), message.offset(), message.value().decode(),
          message.timestamp()[1], int(time.time() * 1000), file=output)


def produce_records(bootstrap, name, topics, output, is_running):
    producers = [Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 2})
                 for _ in range(PRODUCER_COUNT)]
    start_time = time.monotonic()
    for sequence in itertools.takewhile(lambda _: is_running(), itertools.count()):
        for producer in producers:
            producer.poll(0)
        time.sleep(max(0, start_time + sequence / RECORDS_PER_SECOND - time.monotonic()))
        value = f"{name}-{sequence}"
        topic_index = int(len(topics) * random.random() ** 5)
        producers[topic_index % PRODUCER_COUNT].produce(
            topics[topic_index], value, value, random.randrange(PARTITION_COUNT),
            on_delivery=lambda error, message: print_record(output, "failed" if error else "acknowledged", message))
    deadline = time.monotonic() + 120
    if any(producer.flush(max(0, deadline - time.monotonic())) for producer in producers):
        sys.exit("Records remain unacknowledged after 120 s")


def consume_records(bootstrap, _name, topics, output, is_running):
    consumer = Consumer(
        {"bootstrap.servers": bootstrap, "group.id": "librdkafka", "auto.offset.reset": "earliest", "log_level": 2})
    consumer.subscribe(topics)
    while is_running():
        for message in consumer.consume(1000, 0.2):
            if message.error():
                print(message.error(), file=sys.stderr)
            else:
                print_record(output, "consumed", message)
        output.flush()
    consumer.close()


def main(mode, bootstrap, name, topics_file, output_file):
    input_reader = threading.Thread(target=sys.stdin.read)
    input_reader.start()
    with open(output_file, "w") as output:
        run_client = {"produce": produce_records, "consume": consume_records}[mode]
        run_client(bootstrap, name, Path(topics_file).read_text().split(), output, input_reader.is_alive)


main(*sys.argv[1:])
