#!/usr/bin/python3
# rejoin-1: the loss of a broker that neither leads nor coordinates for a KafkaJS consumer must not make it skip records.
# Idempotent librdkafka producers run through the same fault. The control leaves the broker running.
import subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "limits"))
from confluent_kafka import Consumer, TopicPartition
from limits_support import *


def send_records(cluster, producer_index):
    producer = create_producer(cluster)
    for index in range(900):
        producer.produce("spread", f"{producer_index}:{index}", partition=index % 6)
        producer.poll(0)
        time.sleep(0.005)
    return producer.flush(4)


def reproduce_bug(launcher, port, directory, is_control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    admin = AdminClient(create_client_config(cluster))
    for future in admin.create_topics([NewTopic("pair", 2, 1), NewTopic("spread", 6, 1)], operation_timeout=30).values():
        future.result(60)
    groups = ["first", "second", "third"]
    executor = ThreadPoolExecutor(8)
    moves = [executor.submit(cluster.run_tidelog, "move", *move) for move in (("pair", 0, 2), ("pair", 1, 2), ("spread", 0, 0))]
    moves += [executor.submit(move_coordinator, cluster, group, GROUP, 2) for group in groups]
    for move in moves:
        move.result()
    for group in groups:
        subprocess.Popen(["node", Path(__file__).resolve().with_name("slow_consumer.cjs"), cluster.get_kafka_address("broker-2"), "pair", group],
                         stdout=open(directory / group, "w"))
    read_outputs = lambda: [(directory / group).read_text().split() for group in groups]
    await_value = lambda value: wait_until(lambda: all(value in lines for lines in read_outputs()), 20, value)
    await_value("JOIN")
    pending_counts = executor.map(lambda index: send_records(cluster, index), range(4))
    time.sleep(2)
    if not is_control:
        cluster.filter_packets(["broker-0"], cluster.nodes + cluster.client_hosts, both_directions=True)
        cluster.kill_node("broker-0")
    print("Unacknowledged records:", list(pending_counts))
    producer = create_producer(cluster)
    producer.produce("pair", "slow", partition=0)
    assert producer.flush(10) == 0
    await_value("slow")
    errors = []
    for index in range(10):
        producer.produce("pair", f"record-{index}", partition=1, on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(10) == 0 and errors == [None] * 10
    consumer = Consumer(create_client_config(cluster, {"group.id": "unused", "enable.auto.commit": False}))
    consumer.assign([TopicPartition("spread", index, 0) for index in range(6)])
    rows = [tuple(map(int, message.value().split(b":"))) for message in consumer.consume(9000, 6) if not message.error()]
    print("Stored once and in order:", len(rows), all(
        [index for owner, index in rows if owner == producer_index and index % 6 == partition] == list(range(partition, 900, 6))
        for producer_index in range(4) for partition in range(6)))
    producer.produce("pair", "last", partition=1)
    producer.flush(10)
    await_value("last")
    return any("record-0" not in lines for lines in read_outputs()), str(read_outputs())


run_reproduction(reproduce_bug)
