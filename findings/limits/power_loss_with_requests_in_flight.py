#!/usr/bin/python3
# J9: busy librdkafka producers before 2.10 must leave a host without power within 20 s. The control only kills the broker.
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, TopicPartition, libversion
from limits_support import *

PRODUCER_COUNT, PARTITION_COUNT, RECORD_COUNT = 8, 6, 3000


def send_records(cluster, producer_index):
    """Returns the longest latency in seconds."""
    producer, results = create_producer(cluster), []
    for index in range(RECORD_COUNT):
        producer.produce("spread", f"{producer_index}:{index}", partition=index % PARTITION_COUNT,
                         on_delivery=lambda error, message: results.append((error, message.latency())))
        producer.poll(0)
        time.sleep(0.005)
    assert producer.flush(90) == 0 and not any(error for error, _ in results), "A record was not acknowledged"
    return round(max(latency for _, latency in results), 1)


def reproduce_bug(launcher, port, directory, is_control):
    assert libversion()[1] < 0x020A0000, f"librdkafka before 2.10 is required; version={libversion()[0]}"
    cluster = start_cluster(launcher, port, directory)
    admin = AdminClient(create_client_config(cluster))
    admin.create_topics([NewTopic("spread", PARTITION_COUNT, 1)], operation_timeout=30)["spread"].result(60)
    cluster.run_tidelog("move", "spread", 0, 0)
    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        results = executor.map(lambda index: send_records(cluster, index), range(PRODUCER_COUNT))
        time.sleep(4)
        if not is_control:
            cluster.filter_packets(["broker-0"], cluster.nodes + cluster.client_hosts, both_directions=True)
        cluster.kill_node("broker-0")
        latencies = list(results)
    consumer = Consumer(create_client_config(cluster, {"group.id": "unused", "enable.auto.commit": False}))
    consumer.assign([TopicPartition("spread", index, 0) for index in range(PARTITION_COUNT)])
    counts = Counter(message.value() for message in consumer.consume(2 * PRODUCER_COUNT * RECORD_COUNT, 8))
    is_exact = list(counts.values()) == [1] * (PRODUCER_COUNT * RECORD_COUNT)
    return max(latencies) > 20 or not is_exact, f"Longest latencies in seconds: {latencies}; every record is stored once: {is_exact}"


run_reproduction(reproduce_bug)
