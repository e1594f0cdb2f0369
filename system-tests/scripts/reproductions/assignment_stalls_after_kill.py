# positions-2: the coordinator of librdkafka consumers pauses. Each calls incremental_assign() for two partitions in turn, and the
# coordinator is killed. With --control, one call assigns both partitions.
import signal
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient
from support import TOPIC, create_client_config, create_producer, run_reproduction, start_cluster

CONSUMERS = []  # The destructor of a stalled consumer blocks.


def assign_partitions(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, partition_count=2, broker_count=2)
    producer = create_producer(cluster)
    for index in range(40):
        producer.produce(TOPIC, b"value", partition=index % 2)
    producer.flush(30)
    CONSUMERS.extend(Consumer(create_client_config(cluster, {"group.id": "group", "enable.auto.commit": False})) for _ in range(4))
    for consumer in CONSUMERS:
        consumer.commit(offsets=[TopicPartition(TOPIC, partition, 10) for partition in (0, 1)], asynchronous=False)
    admin = AdminClient(create_client_config(cluster))
    coordinator = f"broker-{admin.describe_consumer_groups(['group'])['group'].result().coordinator.id}"
    cluster.send_signal(coordinator, signal.SIGSTOP)
    for consumer in CONSUMERS:
        for partitions in [(0, 1)] if is_control else [(0,), (1,)]:
            consumer.incremental_assign([TopicPartition(TOPIC, partition) for partition in partitions])
    time.sleep(0.2)
    cluster.kill_node(coordinator)
    record_counts, deadline = [0] * len(CONSUMERS), time.monotonic() + 95
    while min(record_counts) < 20 and time.monotonic() < deadline:
        for index, consumer in enumerate(CONSUMERS):
            record_counts[index] += sum(not message.error() for message in consumer.consume(20, 0.1))
    return min(record_counts) < 20, f"Of 20 records, the consumers received record_counts={record_counts}"


run_reproduction(assign_partitions)
