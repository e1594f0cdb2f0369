#!/usr/bin/env python3
"""Usage: PYTHON latest_consumer.py LAUNCHER PORT DIRECTORY [SETTING...], where LAUNCHER may be `kafka`.

A default KafkaJS consumer reads a topic whose partitions get their first record one after another, during an event on three brokers.
Prints how many of those records it skips, and how many old records a consumer that never commits gets after its own restart.
"""
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import confluent_kafka
from confluent_kafka import admin

LAUNCHER, PORT, DIRECTORY, SETTINGS = sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]).resolve(), sys.argv[4:]
ROOT = Path(__file__).resolve().parents[2]
PEER = ROOT / "findings/kafka-peer/kafka-peer"
BOOTSTRAP = f"127.0.0.1:{PORT + (LAUNCHER == 'kafka')}"
CONFIG = {"bootstrap.servers": BOOTSTRAP, "log_level": 0, "enable.idempotence": True, "reconnect.backoff.max.ms": 200}
PARTITION_COUNT = 200
CONSUMER = """
const [bootstrap, topic] = process.argv.slice(1);
const consumer = new (require('kafkajs').Kafka)({ brokers: [bootstrap], logLevel: 0 }).consumer({ groupId: topic });
consumer.on(consumer.events.FETCH, () => console.log('fetched'));
process.on('SIGTERM', () => consumer.disconnect().then(() => process.exit()));
const eachMessage = async ({ message }) => console.log(`received ${message.value}`);
consumer.subscribe({ topic }).then(() => consumer.run({ autoCommit: topic !== 'uncommitted', eachMessage }));
"""
os.environ.update(KAFKA_BASE_PORT=str(PORT), KAFKA_HEAP="512m", NODE_PATH=str(ROOT / ".tools/node_modules"))
consumers = []


def run_command(*arguments):
    subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def wait_until(condition):
    deadline = time.monotonic() + 150
    while not condition():
        assert time.monotonic() < deadline, "The condition was false for 150 s"
        time.sleep(0.2)


def start_consumer(topic):
    """Returns once it has fetched."""
    output_file = DIRECTORY / f"{topic}.{len(consumers)}"
    consumers.append(subprocess.Popen(["node", "-e", CONSUMER, BOOTSTRAP, topic], stdout=open(output_file, "w"), stderr=subprocess.DEVNULL))
    wait_until(lambda: "fetched" in output_file.read_text())
    return consumers[-1]


def read_values(topic):
    return [value for file in DIRECTORY.glob(f"{topic}.*") for value in re.findall(r"received (\w+)\n", file.read_text())]


def create_topic(topic):
    admin_client.create_topics([admin.NewTopic(topic, PARTITION_COUNT, 3)])[topic].result()
    time.sleep(2)


def restart_brokers():
    if LAUNCHER != "kafka":
        return run_command(LAUNCHER, "restart", "broker", "--all", "--dir", DIRECTORY / "cluster")
    for broker_id in 1, 2, 3:
        pid = int((DIRECTORY / f"cluster/node-{broker_id}.pid").read_text())
        os.kill(pid, signal.SIGTERM)
        wait_until(lambda: not Path(f"/proc/{pid}/fd/0").exists())
        run_command(PEER, "start-node", DIRECTORY / "cluster", broker_id)
        wait_until(lambda: all(len(partition.isrs) == 3 for topic in admin_client.list_topics(timeout=30).topics.values() for partition in topic.partitions.values()))


def count_skipped_records(topic, run_event, interval_seconds):
    create_topic(topic)
    start_consumer(topic)
    with ThreadPoolExecutor() as executor:
        event = executor.submit(run_event)
        for index in range(PARTITION_COUNT):
            producer.produce(topic, str(index), partition=index)
            time.sleep(interval_seconds)
        event.result()
    assert producer.flush(90) == 0

    def receive_last_records():
        for index in range(PARTITION_COUNT):
            producer.produce(topic, f"last{index}", partition=index)
        producer.poll(0)
        return len({value for value in read_values(topic) if value.startswith("last")}) == PARTITION_COUNT

    wait_until(receive_last_records)
    print(f"{topic}: skipped {PARTITION_COUNT - len(set(filter(str.isdigit, read_values(topic))))} of {PARTITION_COUNT}", flush=True)


def count_replayed_records(topic):
    create_topic(topic)
    consumer = start_consumer(topic)
    for index in range(1000):
        producer.produce(topic, str(index))
    wait_until(lambda: len(read_values(topic)) == 1000)
    consumer.terminate()
    consumer.wait()
    start_consumer(topic)
    time.sleep(2)
    print(f"{topic}: replayed {len(read_values(topic)) - 1000} of 1000", flush=True)


DIRECTORY.mkdir()
try:
    if LAUNCHER == "kafka":
        run_command(PEER, "start", DIRECTORY / "cluster", 3)
    else:
        run_command(LAUNCHER, "up", "--detach", "--dir", DIRECTORY / "cluster", "--port", PORT, "--brokers", 3, "--controllers", 1,
                    *[f"--set={setting}" for setting in ["wal.capacity.bytes=256MiB", "memory.bytes=2GiB", *SETTINGS]])
    admin_client, producer = admin.AdminClient({"bootstrap.servers": BOOTSTRAP, "log_level": 0}), confluent_kafka.Producer(CONFIG)
    count_replayed_records("uncommitted")
    count_skipped_records("join", lambda: start_consumer("join"), 0.05)
    count_skipped_records("restart", restart_brokers, 0.2)
finally:
    for process in consumers:
        process.kill()
    run_command(*((PEER, "stop", DIRECTORY / "cluster") if LAUNCHER == "kafka" else (LAUNCHER, "down", "--dir", DIRECTORY / "cluster")))
