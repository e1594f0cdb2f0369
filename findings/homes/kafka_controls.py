#!/usr/bin/env python3
"""Usage: PYTHON kafka_controls.py PORT DIRECTORY [GO_CLIENT]

Shows on Apache Kafka the clients' defects that a home's exit, a manual reassignment or lost records reveal on Tidelog.
The cluster starts with one broker, so no leader or coordinator moves. GO_CLIENT is a binary of stream_client.go with Sarama before 1.48.
"""
import json
import os
import re
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import confluent_kafka
import kafka
from confluent_kafka import admin

PORT, DIRECTORY, GO_CLIENTS = int(sys.argv[1]), Path(sys.argv[2]).resolve(), sys.argv[3:]
ROOT = Path(__file__).resolve().parents[2]
BOOTSTRAP = f"127.0.0.1:{PORT + 1}"
CONFIG = {"bootstrap.servers": BOOTSTRAP, "log_level": 0}
os.environ.update(KAFKA_BASE_PORT=str(PORT), KAFKA_HEAP="512m")
clients = []


def run_peer(*arguments):
    subprocess.run([ROOT / "findings/kafka-peer/kafka-peer", *map(str, arguments)], check=True, stdout=subprocess.DEVNULL)


def wait_until(condition):
    deadline = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline, "The condition was false for 120 s"
        time.sleep(0.1)


def get_broker_pid():
    return int((DIRECTORY / "node-1.pid").read_text())


def stop_broker(signal_number):
    os.kill(get_broker_pid(), signal_number)
    wait_until(lambda: not Path(f"/proc/{get_broker_pid()}/fd/0").exists())


def start_client(name, *command):
    clients.append(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=open(DIRECTORY / name, "w"), stderr=subprocess.DEVNULL))
    return clients[-1]


def read_values(name, outcome):
    return set(re.findall(outcome + r" (\d+)\n", (DIRECTORY / name).read_text()))


def read_topic(topic):
    return subprocess.run(["kcat", "-b", BOOTSTRAP, "-t", topic, "-C", "-e", "-q"], check=True, capture_output=True, text=True).stdout.split()


def create_topic(topic, partition_count):
    admin_client.create_topics([admin.NewTopic(topic, partition_count, 1)])[topic].result()


def check_sarama_producer(binary):
    topics = [f"sarama-{index}" for index in range(4)]
    for topic in topics:
        create_topic(topic, 6)
    producers = [start_client(topic, binary, "SARAMA_IDEMPOTENT", BOOTSTRAP, topic) for topic in topics]
    wait_until(lambda: all(read_values(topic, "acknowledged") for topic in topics))
    stop_broker(signal.SIGTERM)
    run_peer("start-node", DIRECTORY, 1)
    time.sleep(25)
    for topic, producer in zip(topics, producers):
        producer.kill()
        acknowledged_values, stored_values = read_values(topic, "acknowledged"), read_topic(topic)
        print(f"Sarama, one restart: acknowledged={len(acknowledged_values)} failed={len(read_values(topic, 'failed'))}",
              f"lost={len(acknowledged_values - set(stored_values))} duplicated={len(stored_values) - len(set(stored_values))}", flush=True)


def check_python_producers():
    """The broker is killed with requests in flight, and restarts."""
    create_topic("python", 6)
    progress_times = {}

    def send_records(name, options):
        producer = kafka.KafkaProducer(bootstrap_servers=BOOTSTRAP, **options)
        if "transactional_id" in options:
            producer.init_transactions()
        while True:
            if "transactional_id" in options:
                producer.begin_transaction()
            for index in range(6):
                producer.send("python", b"value", partition=index)
            producer.commit_transaction() if "transactional_id" in options else producer.flush()
            progress_times[name] = time.monotonic()

    options_by_name = {"retries=0": {"retries": 0}, "retries=9": {"retries": 9}} | {f"transactions-{index}": {"transactional_id": str(index)} for index in range(4)}
    for arguments in options_by_name.items():
        threading.Thread(target=send_records, args=arguments, daemon=True).start()
    wait_until(lambda: len(progress_times) == len(options_by_name))
    os.kill(get_broker_pid(), signal.SIGSTOP)
    time.sleep(2)
    stop_broker(signal.SIGKILL)
    run_peer("start-node", DIRECTORY, 1)
    time.sleep(60)
    print("kafka-python, stalled 60 s after a kill:", sorted(name for name, progress_time in progress_times.items() if time.monotonic() - progress_time > 55), flush=True)


def check_seek_after_loss():
    """The broker loses the second half of a partition, as after a power loss."""
    create_topic("lost", 1)
    producer = confluent_kafka.Producer(CONFIG)
    for index in range(10, 30):
        producer.produce("lost", str(index))
        producer.flush(60)
    consumer = confluent_kafka.Consumer({**CONFIG, "group.id": "lost", "auto.offset.reset": "error", "enable.auto.commit": False})
    beginning = confluent_kafka.TopicPartition("lost", 0, confluent_kafka.OFFSET_BEGINNING)
    consumer.assign([beginning])
    assert len(consumer.consume(20, 30)) == 20
    stop_broker(signal.SIGKILL)
    segment = next((DIRECTORY / "data-1/lost-0").glob("*.log"))
    os.truncate(segment, segment.stat().st_size // 2)
    run_peer("start-node", DIRECTORY, 1)
    producer.produce("lost", "30")
    assert producer.flush(90) == 0
    consumer.assign([beginning])
    messages = consumer.consume(21, 10)
    print("A replay after 10 of 21 records were lost:", len(messages), "messages,", sum(1 for message in messages if message.error()), "errors", flush=True)


def check_group_listing():
    for index in range(50):
        consumer = confluent_kafka.Consumer({**CONFIG, "group.id": f"group-{index}"})
        consumer.commit(offsets=[confluent_kafka.TopicPartition("lost", 0, 0)], asynchronous=False)
        consumer.close()
    librdkafka_admin, python_admin = admin.AdminClient(CONFIG), kafka.KafkaAdminClient(bootstrap_servers=BOOTSTRAP)

    def count_groups():
        listing = librdkafka_admin.list_consumer_groups().result()
        return f"librdkafka={len(listing.valid)} (errors={len(listing.errors)}) kafka-python={len(python_admin.list_consumer_groups())}"

    print("Groups before the reassignment:", count_groups(), flush=True)
    run_peer("start-node", DIRECTORY, 2)
    wait_until(lambda: len(admin_client.list_topics(timeout=10).brokers) == 2)
    plan_file = DIRECTORY / "plan.json"
    plan_file.write_text(json.dumps({"version": 1, "partitions": [{"topic": "__consumer_offsets", "partition": index, "replicas": [2]} for index in range(25)]}))
    run_peer("tool", "reassign.ReassignPartitionsCommand", "--bootstrap-server", BOOTSTRAP, "--reassignment-json-file", plan_file, "--execute")
    time.sleep(8)
    print("Groups after it:", count_groups(), flush=True)


try:
    run_peer("start", DIRECTORY, 1)
    admin_client = admin.AdminClient(CONFIG)
    for go_client in GO_CLIENTS:
        check_sarama_producer(go_client)
    check_seek_after_loss()
    check_python_producers()
    check_group_listing()
finally:
    for client in clients:
        client.kill()
    run_peer("stop", DIRECTORY)
