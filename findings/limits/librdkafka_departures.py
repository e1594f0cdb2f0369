#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J5, J6, J50: every librdkafka client must make progress after each kill, freeze and scale-in. The control has no faults.
# DURATION_SECONDS sets the time after which no further fault starts.
import collections
import itertools
import os
import signal
import threading
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition
from limits_support import *

CLIENT_COUNT = 20
PARTITION_COUNT = 24
WIDE_TOPIC = "wide"
progress_times, states, error_counts = {}, {}, collections.Counter()


def consume_records(config, name):
    consumer = Consumer({**config, "group.id": name, "enable.auto.commit": False})
    consumer.subscribe([TOPIC])
    while True:
        states[name] = "poll"
        if any(not record.error() for record in consumer.consume(1000, 0.02)):
            states[name] = "commit"
            try:
                consumer.commit(asynchronous=False)
                progress_times[name] = time.monotonic()
            except KafkaException as error:
                error_counts["commit", error.args[0].name()] += 1


def produce_records(config, name):
    producer = Producer({**config, "enable.idempotence": True})
    while True:
        errors = []
        for partition in range(PARTITION_COUNT):
            producer.produce(WIDE_TOPIC, b"value", partition=partition, on_delivery=lambda error, _: errors.append(error))
        states[name] = "flush"
        producer.flush()
        if not any(errors):
            progress_times[name] = time.monotonic()
        time.sleep(0.05)


def commit_transactions(config, name):
    group_metadata = Consumer({"group.id": f"group-{name}", "log_level": 0}).consumer_group_metadata()
    producer = Producer({**config, "transactional.id": name})
    producer.init_transactions(60)
    while True:
        try:
            producer.begin_transaction()
            producer.produce(TOPIC, b"value")
            states[name] = "send_offsets"
            producer.send_offsets_to_transaction([TopicPartition(TOPIC, 0, 1)], group_metadata, 20)
            states[name] = "commit"
            producer.commit_transaction()
            progress_times[name] = time.monotonic()
        except KafkaException as error:
            error_counts[states[name], error.args[0].name()] += 1
            states[name] = f"abort after {error}"
            producer.abort_transaction()
        time.sleep(0.03)


def inject_fault(cluster, fault, brokers):
    for broker in brokers:
        cluster.send_signal(broker, {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "scale-in": signal.SIGTERM}[fault])
    if fault == "freeze":
        time.sleep(3)
        cluster.kill_node(brokers[0])
    for broker in brokers:
        cluster.processes[broker].wait(120)


def reproduce_bug(launcher, port, directory, is_control):
    settings = {"volume.attach.min.ms": 10, "volume.attach.max.ms": 50, "volume.create.ms": 10, "volume.attach.hangs.per.thousand": 0,
                "wal.capacity.bytes": 256 << 20, "jvm.options": "-XX:TieredStopAtLevel=1"}
    cluster = Cluster(launcher, port, directory, settings, broker_count=5, controller_count=1).start_nodes()
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    admin = AdminClient(config)
    for result in admin.create_topics([NewTopic(TOPIC, 1, 1), NewTopic(WIDE_TOPIC, PARTITION_COUNT, 1)], operation_timeout=30).values():
        result.result(60)
    for function, index in itertools.product([consume_records, produce_records, commit_transactions], range(CLIENT_COUNT)):
        name = f"{function.__name__}-{index}"
        progress_times[name] = 0
        threading.Thread(target=function, args=(config, name), daemon=True).start()
    wait_until(lambda: min(progress_times.values()) > 0, 60, "the progress of every client")
    deadline = time.monotonic() + float(os.environ.get("DURATION_SECONDS", 300))
    fault_counts = collections.Counter()
    for index, fault in enumerate(itertools.cycle(["kill", "freeze", "kill", "scale-in"])):
        if time.monotonic() > deadline:
            return False, f"every client continued after faults={dict(fault_counts)}"
        broker_count = 0 if is_control else 3 if fault == "scale-in" else 1
        brokers = [cluster.brokers[(index + offset) % len(cluster.brokers)] for offset in range(broker_count)]
        if brokers:
            inject_fault(cluster, fault, brokers)
            fault_counts[fault] += 1
        start_time = time.monotonic() + 1
        while stalled := {name: states[name] for name, progress_time in progress_times.items() if progress_time < start_time}:
            if time.monotonic() > start_time + 40:
                return True, f"stalled={stalled} after fault={fault}, faults={dict(fault_counts)}"
            time.sleep(0.1)
        print(f"fault={fault} recovery_seconds={time.monotonic() - start_time + 1:.1f} errors={dict(error_counts)}")
        if brokers:
            cluster.start_nodes(brokers)


run_reproduction(reproduce_bug)
