#!/usr/bin/env python3
"""Usage: PYTHON keyed_records.py LAUNCHER PORT DIRECTORY, with Kafka's client jars in KAFKA_CLASSPATH.

Sends keyed records from default Java and idempotent librdkafka producers to three groups, through a resize, a kill and a pause
of a local cluster with three volume services. Each group must receive exactly the acknowledged records, and commit the end offsets.
"""
import collections
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record"))
from sandbox import create_java_command, run_command, wait_until

LAUNCHER, PORT, DIRECTORY = sys.argv[1], sys.argv[2], Path(sys.argv[3])
CONFIG = {"bootstrap.servers": f"127.0.0.1:{PORT}"}
PARTITION_COUNT = 120
GROUPS = ("classic", "consumer", "librdkafka")


def run_tidelog(*arguments):
    print(time.strftime("%T"), *arguments, f"load={os.getloadavg()[0]:.0f}", flush=True)
    return run_command(LAUNCHER, *arguments, "--dir", DIRECTORY / "cluster", timeout=300)


def signal_nodes(signal_number, *names):
    for node in json.loads(run_tidelog("status", "--json"))["nodes"] if signal_number != signal.SIGCONT else []:
        process_ids[f"{node['role'].lower().replace('_', '-')}-{node['id']}"] = node.get("pid")
    print(time.strftime("%T"), signal_number.name, *names, flush=True)
    for name in names:
        os.kill(process_ids[name], signal_number)


def produce_records():
    producer = Producer({**CONFIG, "enable.idempotence": True})
    with open(DIRECTORY / "librdkafka-acks.txt", "w") as output:
        def record_delivery(error, message):
            print(*((-1, -1) if error else (message.partition(), message.offset())), message.value().split(b"|")[0].decode(), file=output)
        for sequence in itertools.count():
            key = f"librdkafka-{int(5000 ** random.random())}"
            producer.produce("telemetry", f"{key}:{sequence}|" * 60, key, on_delivery=record_delivery)
            if sequence % 10 == 0:
                producer.poll(0)
                time.sleep(0.01)
                if (DIRECTORY / "stop-producers").exists():
                    break
        producer.flush()


def consume_records():
    consumer = Consumer({**CONFIG, "group.id": "librdkafka", "auto.offset.reset": "earliest"})
    consumer.subscribe(["telemetry"])
    with open(DIRECTORY / "librdkafka.txt", "w") as output:
        while not (DIRECTORY / "stop-consumers").exists():
            for message in consumer.consume(2000, 0.2):
                if message.error():
                    print(message.error())
                    continue
                record_id = message.value().partition(b"|")[0]
                intact = record_id.startswith(message.key() + b":") and message.value() == (record_id + b"|") * 60
                print(message.partition(), message.offset(), record_id.decode() if intact else "corrupt:0", file=output)
    consumer.close()


def load_records(*names):
    records = collections.defaultdict(list)
    for name in names:
        for partition, offset, record_id in map(str.split, open(DIRECTORY / f"{name}.txt")):
            records[int(partition)].append((int(offset), record_id))
    return records


def inject_faults():
    time.sleep(8)
    run_tidelog("scale", 6)
    time.sleep(5)
    signal_nodes(signal.SIGKILL, "broker-1", "volume-service-1")
    time.sleep(8)
    run_tidelog("up", "--detach")
    run_tidelog("status", "--check", "--wait", 90)
    signal_nodes(signal.SIGSTOP, "broker-0", "volume-service-2")
    time.sleep(10)
    signal_nodes(signal.SIGCONT, "broker-0", "volume-service-2")
    time.sleep(5)
    run_tidelog("scale", 3)
    run_tidelog("restart", "volume-service", "--all")
    run_tidelog("status", "--check", "--wait", 90)


def run_clients():
    admin = AdminClient(CONFIG)
    admin.create_topics([NewTopic("telemetry", PARTITION_COUNT, 3)])["telemetry"].result()
    java_clients = subprocess.Popen(create_java_command(Path(__file__).with_name("KeyedClients.java"), CONFIG["bootstrap.servers"], DIRECTORY),
                                    stdout=open(DIRECTORY / "java-clients.log", "w"), stderr=subprocess.STDOUT)
    threads = [threading.Thread(target=function, daemon=True) for function in (produce_records, consume_records)]
    for thread in threads:
        thread.start()
    try:
        inject_faults()
        (DIRECTORY / "stop-producers").touch()
        threads[0].join()
        wait_until((DIRECTORY / "java-producer-closed").exists, 150, "the Java producer")
        expected = {partition: sorted(records) for partition, records in load_records("java-acks", "librdkafka-acks").items()}
        for group in GROUPS:
            consumer = Consumer({**CONFIG, "group.id": group})
            partitions = [TopicPartition("telemetry", index) for index in range(PARTITION_COUNT)]
            wait_until(lambda: all(entry.offset == len(expected[entry.partition]) for entry in consumer.committed(partitions, 30)), 60, f"the commits of {group}")
            consumer.close()
        return expected
    finally:
        for name in ("stop-producers", "stop-consumers"):
            (DIRECTORY / name).touch()
        threads[1].join(30)
        wait_until(lambda: java_clients.poll() is not None, 30)
        java_clients.kill()


def find_violations(expected):
    last_sequences = {}
    for partition, records in expected.items():
        for index, (offset, record_id) in enumerate(records):
            key, sequence = record_id.split(":")
            if offset != index or int(sequence) <= last_sequences.get(key, -1):
                yield f"partition={partition} offset={offset} id={record_id}: failed send, gap or wrong order"
            last_sequences[key] = int(sequence)
    for group in GROUPS:
        received = load_records(group)
        yield from (f"group={group} partition={partition}: received {len(received[partition])} records, which differ from the {len(records)} acknowledged"
                    for partition, records in expected.items() if received[partition] != records)


process_ids = {}
DIRECTORY.mkdir()
try:
    run_tidelog("up", "--detach", "--port", PORT, "--volume-services", 3, "--set", "wal.capacity.bytes=256MiB", "--set", "memory.bytes=2GiB")
    acknowledged = run_clients()
finally:
    run_tidelog("down")
    for path in DIRECTORY.glob("cluster/nodes/*/node.log"):
        shutil.copy(path, DIRECTORY / f"{path.parent.name}.log")
    shutil.rmtree(DIRECTORY / "cluster")
violations = list(itertools.islice(find_violations(acknowledged), 10))
print("BUG:" if violations else "HOLDS:", sum(map(len, acknowledged.values())), "records", *violations, sep=" ")
sys.exit(bool(violations))
