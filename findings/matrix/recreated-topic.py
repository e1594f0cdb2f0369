#!/usr/bin/env python3
"""J33: times librdkafka's first records after a topic is deleted and created again with other leaders. The control keeps the topic."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import KafkaException, Producer, libversion
from pipeline_support import *

PARTITION_COUNT, TIMEOUT_SECONDS = 3, 30


def exchange_records(producer, consumer, topic, value):
    """Returns the seconds until each partition has acknowledged and has delivered `value`, with None for a timeout."""
    start_time, acknowledged, delivered, times = time.monotonic(), set(), set(), [None, None]
    while None in times and time.monotonic() - start_time < TIMEOUT_SECONDS:
        for index in range(PARTITION_COUNT):
            with contextlib.suppress(KafkaException):
                producer.produce(topic, value, partition=index, on_delivery=lambda error, message: error or acknowledged.add(message.partition()))
        producer.poll(0.1)
        delivered |= {message.partition() for message in consumer.consume(1000, 0.1) if not message.error() and message.value() == value}
        for index, partitions in enumerate((acknowledged, delivered)):
            if times[index] is None and len(partitions) == PARTITION_COUNT:
                times[index] = round(time.monotonic() - start_time, 1)
    return times


def run_case(cluster, is_control, idempotent, absence_seconds, sends_while_absent):
    topic = f"events-{idempotent}-{absence_seconds}-{sends_while_absent}"
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    cluster.create_topic(topic, PARTITION_COUNT)
    for broker_id in (1, 2, 0):
        reassign_partitions(cluster.port, topic, dict.fromkeys(range(PARTITION_COUNT), broker_id))
        time.sleep(1)
    producer = Producer(config | {"enable.idempotence": idempotent, "allow.auto.create.topics": False})
    consumer = Consumer(config | {"group.id": topic, "auto.offset.reset": "earliest"})
    consumer.subscribe([topic])
    assert None not in exchange_records(producer, consumer, topic, b"before")
    if not is_control:
        admin = cluster.create_admin()
        admin.delete_topics([topic])[topic].result()
        for _ in range(absence_seconds * 5):
            if sends_while_absent:
                with contextlib.suppress(KafkaException):
                    producer.produce(topic, b"absent")
            consumer.consume(1000, 0.2)
        cluster.create_topic(topic, PARTITION_COUNT)
    times = exchange_records(producer, consumer, topic, b"after")
    print_line(f"{idempotent=}, {absence_seconds=}, {sends_while_absent=}: acknowledged after {times[0]} s, delivered after {times[1]} s")
    return None not in times


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster, ThreadPoolExecutor(8) as executor:
        cases = [(idempotent, *absence) for idempotent in (False, True) for absence in ((0, False), (5, False), (5, True), (40, True))]
        results = list(executor.map(lambda case: run_case(cluster, is_control, *case), cases))
    return int(not all(results)), f"librdkafka {libversion()[0]} resumed in {sum(results)} of {len(results)} cases"


run_script(run_scenario)
