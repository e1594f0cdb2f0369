#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Overlapping transactions with 32-bit keys, tombstones and compression write a plain and a compacted partition, which move every 3 s.
# KafkaJS, kafka-python and kafka-go ($KAFKA_GO_READER) read them during and after the load, and are compared with librdkafka.
# With $OLD_LAUNCHER, that release starts the cluster, and broker 1 is upgraded halfway. --control moves nothing.
import os
import random
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

TOPICS = ("plain", "table")
SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false", "flush.interval.ms": 2000, "history.poll.interval.ms": 1000,
            "history.index.interval.ms": 2000}
KAFKA_PYTHON_READER = """import sys, kafka
consumer = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1].split(","), auto_offset_reset="earliest", isolation_level="read_committed")
consumer.assign([kafka.TopicPartition(sys.argv[2], 0)])
for message in consumer:
    print(message.offset, flush=True)
"""


def write_transactions(cluster, index, stop_event):
    """Returns the committed and the aborted (topic, offset)."""
    producer = cluster.create_producer({"transactional.id": f"writer-{index}", "compression.type": ["none", "gzip"][index % 2]})
    producer.init_transactions(60)
    offsets = {True: set(), False: set()}
    while not stop_event.is_set():
        producer.begin_transaction()
        commits = random.random() < 0.5
        for _ in range(random.choice([1, 2, 5, 20])):
            for topic in TOPICS:
                value = None if random.random() < 0.2 else os.urandom(random.choice([5, 5, 300, 9000])).hex()
                producer.produce(topic, value, random.choice([0, 0, 1, random.randrange(3000)]).to_bytes(4, "big"), 0,
                                 on_delivery=lambda _, message, added=offsets[commits]: added.add((message.topic(), message.offset())))
            time.sleep(random.choice([0, 0, 0, 0.05, 0.2]))
        producer.flush(60)
        producer.commit_transaction(60) if commits else producer.abort_transaction(60)
    return offsets[True], offsets[False]


def check_cluster(cluster, launcher, readers):
    def start_readers(phase):
        bootstrap, script = cluster.get_client_config()["bootstrap.servers"], SOURCE_DIRECTORY / "../isolation/kafkajs_reader.js"
        for topic in TOPICS:
            for name, command in {"kafkajs-small": ["node", script, bootstrap, topic, "30000"], "kafkajs": ["node", script, bootstrap, topic, "1048576"],
                                  "kafka-python": [sys.executable, "-c", KAFKA_PYTHON_READER, bootstrap, topic],
                                  "kafka-go": [os.environ["KAFKA_GO_READER"], bootstrap, topic]}.items():
                path = cluster.directory.parent / f"{topic}-{name}-{phase}.txt"
                readers.append((topic, path, subprocess.Popen(command, stdout=path.open("w"), stderr=path.with_suffix(".log").open("w"),
                                env={**os.environ, "NODE_PATH": str(SOURCE_DIRECTORY / "../../.tools/node_modules")})))

    def read_offsets(path):
        return [int(line.split()[0]) for line in path.read_text().splitlines()]

    cluster.create_topic("plain")
    cluster.create_topic("table", config={"cleanup.policy": "compact", "max.compaction.lag.ms": 1000, "delete.retention.ms": 1000})
    stop_event, is_mixed = threading.Event(), launcher != cluster.launcher
    writers = [ThreadPoolExecutor().submit(write_transactions, cluster, index, stop_event) for index in range(8)]
    if not is_mixed:
        start_readers("during")
    for step in range(12):
        time.sleep(3)
        if step == 6 and is_mixed:
            cluster.launcher = launcher
            cluster.run_command("restart", "broker", 1).check_returncode()
        for topic in () if IS_CONTROL else TOPICS:
            cluster.run_command("move", topic, 0, step % 2)
    stop_event.set()
    committed, aborted = (set().union(*parts) for parts in zip(*(writer.result() for writer in writers)))
    end_offsets = {topic: send_record(cluster.create_producer(), topic, "end", "end") for topic in TOPICS}
    time.sleep(10)
    start_readers("after")
    wait_until(lambda: all(end_offsets[topic] in read_offsets(path) for topic, path, _ in readers), 40)
    stored = {topic: {offset for offset, _, _ in cluster.read_partition(topic)} for topic in TOPICS}
    failed_names = [] if stored["plain"] - {end_offsets["plain"]} == {offset for topic, offset in committed if topic == "plain"} else ["librdkafka"]
    for topic, path, _ in readers:
        offsets = read_offsets(path)
        # By default, kafka-go reads uncommitted records.
        aborted_count = 0 if "kafka-go" in path.name else sum((topic, offset) in aborted for offset in offsets)
        missing_count, duplicate_count = len(stored[topic] - set(offsets)), len(offsets) - len(set(offsets))
        print_event(f"{path.stem}: record_count={len(offsets)} {aborted_count=} {missing_count=} {duplicate_count=} last_offset={offsets[-1:]}")
        if aborted_count or missing_count or duplicate_count:
            failed_names.append(path.stem)
    return bool(failed_names), f"{failed_names=} committed_count={len(committed)} aborted_count={len(aborted)} {end_offsets=}"


def run_test():
    cluster, readers = Cluster(SETTINGS, broker_count=2), []
    launcher, cluster.launcher = cluster.launcher, os.environ.get("OLD_LAUNCHER", cluster.launcher)
    with cluster:
        try:
            return check_cluster(cluster, launcher, readers)
        finally:
            for _, _, process in readers:
                process.kill()


run_scenario(run_test)
