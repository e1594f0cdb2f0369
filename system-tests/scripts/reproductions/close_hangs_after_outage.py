# acceptance-3: librdkafka consumers do not poll during an outage that exceeds their session timeout. Their topic then gets more partitions,
# except with --control, and they call close() during another restart of the broker.
import multiprocessing
import os
import time

from confluent_kafka import Consumer
from confluent_kafka.admin import AdminClient, NewPartitions
from support import TOPIC, create_client_config, run_reproduction, start_cluster

PROCESS_COUNT, CONSUMERS_PER_PROCESS = 6, 20


def consume_and_close(config, process_index, barrier):
    consumers = [Consumer({**config, "group.id": f"group-{process_index}-{index}", "enable.auto.commit": False, "session.timeout.ms": 6000,
                           "heartbeat.interval.ms": 1000, "topic.metadata.refresh.interval.ms": 2000}) for index in range(CONSUMERS_PER_PROCESS)]
    for consumer in consumers:
        consumer.subscribe([TOPIC])
    while not all([consumer.poll(0.005) or consumer.assignment() for consumer in consumers]):
        pass
    barrier.wait(60)
    barrier.wait(200)
    for consumer in consumers:
        consumer.close()
    os._exit(0)


def close_consumers(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, partition_count=2, broker_count=1)
    config = create_client_config(cluster)
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(PROCESS_COUNT + 1)
    processes = [context.Process(target=consume_and_close, args=(config, index, barrier)) for index in range(PROCESS_COUNT)]
    for process in processes:
        process.start()
    barrier.wait(60)
    time.sleep(3)
    cluster.kill_node("broker-0")
    time.sleep(9)
    cluster.start_nodes(["broker-0"])
    if not is_control:
        admin = AdminClient(config)
        admin.create_partitions([NewPartitions(TOPIC, 4)])[TOPIC].result()
    time.sleep(10)
    cluster.kill_node("broker-0")
    time.sleep(1)
    barrier.wait(60)
    cluster.start_nodes(["broker-0"])
    deadline = time.monotonic() + 95
    for process in processes:
        process.join(max(0, deadline - time.monotonic()))
    exit_codes = [process.exitcode for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"A consumer process failed: exit_codes={exit_codes}")
    return None in exit_codes, f"close() is blocked in {exit_codes.count(None)} of {PROCESS_COUNT} processes after 95 s"


if __name__ == "__main__":
    run_reproduction(close_consumers)
