#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Overlapping transactions run while brokers are killed and restarted, alternately with LAUNCHER and $OLD_LAUNCHER.
# KafkaJS and librdkafka must receive exactly the committed records. With --control, no broker is killed.
import os
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

TOPICS = ("plain", "compacted")


def write_transactions(cluster, index, stop_event):
    """Returns (topic, key, value) of each committed record."""
    producer = cluster.create_producer({"transactional.id": f"writer-{index}", "linger.ms": 0, "reconnect.backoff.max.ms": 500})
    producer.init_transactions(60)
    committed, sequence = [], 0
    while not stop_event.is_set():
        producer.begin_transaction()
        outcome, records = random.choice(["committed", "aborted", "aborted"]), []
        for _ in range(random.choice([1, 2, 5, 20])):
            sequence += 1
            for topic in TOPICS:
                value = f"{outcome}-{index}-{sequence}"
                records.append((topic, random.choice([value, "shared"]), value))
                producer.produce(topic, value, records[-1][1], 0)
            time.sleep(random.choice([0, 0, 0.05, 0.2]))
        producer.flush(60)
        if outcome == "committed":
            producer.commit_transaction(60)
            committed += records
        else:
            producer.abort_transaction(60)
    return committed


def check_cluster(cluster, launcher, processes):
    readers = []

    def start_readers(*sizes_bytes):
        for topic in TOPICS:
            for size_bytes in sizes_bytes:
                path = cluster.directory.parent / f"{topic}-{size_bytes}.txt"
                processes.append(subprocess.Popen(
                    ["node", SOURCE_DIRECTORY / "kafkajs_reader.js", cluster.get_client_config()["bootstrap.servers"], topic, str(size_bytes)],
                    stdout=path.open("w"), env={**os.environ, "NODE_PATH": str(SOURCE_DIRECTORY / "../../.tools/node_modules")}))
                readers.append((topic, path, processes[-1]))

    cluster.create_topic("plain")
    cluster.create_topic("compacted", config={"cleanup.policy": "compact", "max.compaction.lag.ms": 3000,
                                              "delete.retention.ms": 10000, "min.cleanable.dirty.ratio": 0.01})
    arguments, process_ids = {}, {}
    for broker in cluster.list_brokers():
        process_ids[broker] = cluster.find_process_id(broker)
        words = Path(f"/proc/{process_ids[broker]}/cmdline").read_text().split("\0")[:-1]
        arguments[broker] = words[words.index("broker"):]
    stop_event = threading.Event()
    writers = [ThreadPoolExecutor().submit(write_transactions, cluster, index, stop_event) for index in range(8)]
    start_readers(1500)
    launchers = [launcher, launcher, os.environ["OLD_LAUNCHER"], launcher, launcher]
    for index, next_launcher in enumerate(launchers):
        time.sleep(random.uniform(5, 8))
        if not IS_CONTROL:
            broker = cluster.list_brokers()[index % 2]
            os.kill(process_ids[broker], signal.SIGKILL)
            time.sleep(2)
            log = (cluster.directory.parent / f"restart-{index}.log").open("w")
            processes.append(subprocess.Popen([next_launcher, *arguments[broker]], stdout=log, stderr=log, cwd=cluster.directory))
            process_ids[broker] = processes[-1].pid
            wait_until(lambda: cluster.get_metrics(broker), 40, f"the restart of {broker}")
            time.sleep(4)
            print_event(f"Restarted {broker} with {next_launcher}")
    stop_event.set()
    committed = [record for writer in writers for record in writer.result()]
    for topic in TOPICS:
        send_record(cluster.create_producer(), topic, "end", "end")
    start_readers(30000, 1 << 20)
    results = [(topic, "librdkafka", [value.decode() for _, _, value in cluster.read_partition(topic)]) for topic in TOPICS]
    wait_until(lambda: all(process.poll() is not None for _, _, process in readers), 25)
    results += [(topic, path.name, path.read_text().split()[1::2]) for topic, path, _ in readers]
    violation_count = 0
    for topic, name, values in results:
        expected = {value for record_topic, key, value in committed if record_topic == topic and (topic == "plain" or key != "shared")}
        aborted_count = sum(value.startswith("aborted") for value in values)
        missing_count = len(expected - set(values))
        print_event(f"{topic} {name}: record_count={len(values)} {aborted_count=} {missing_count=} "
                    f"duplicate_count={len(values) - len(set(values))} finished={'end' in values}")
        # The readers with 1,500 bytes also fetch from the previous release, which has frameworks-3.
        violation_count += missing_count + (0 if name.endswith("-1500.txt") and launcher != cluster.launcher else aborted_count)
        # Those readers also repeat records when their group rejoins after a kill.
        violation_count += 0 if name.endswith("-1500.txt") else len(values) - len(set(values))
    return violation_count > 0, f"{violation_count=} for {len(committed)} committed records"


def run_test():
    cluster = Cluster({"memory.bytes": "2GiB", "flush.interval.ms": 8000}, broker_count=2)
    launcher, cluster.launcher, processes = cluster.launcher, os.environ["OLD_LAUNCHER"], []
    with cluster:
        try:
            return check_cluster(cluster, launcher, processes)
        finally:
            for process in processes:
                process.kill()


run_scenario(run_test)
