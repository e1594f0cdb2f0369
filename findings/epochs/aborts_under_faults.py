#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# librdkafka producers commit and abort records and offsets during moves, kills, pauses and connection resets. --control omits the faults.
# CLIENT_PYTHON selects the clients' interpreter, and CLIENT_LIBRARY_PATHS lists directories with releases of librdkafka.
# FAULTS selects among move, kill, pause, drain, reset and recreate, which re-creates a second topic.
# BEFORE_ABORT=flush or purge calls that method before each abort.
import collections
import itertools
import json
import os
import random
import signal
import socket
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition, libversion

PARTITION_COUNT, PRODUCER_COUNT, RECOVERY_TIMEOUT_SECONDS = 3, 4, 45
ABORT_TIMEOUT_SECONDS = float(os.environ.get("ABORT_TIMEOUT_SECONDS", 0.02))  # Half of the producers resume their aborts after this timeout.
FAULTS = [] if "--control" in sys.argv else os.environ.get("FAULTS", "move,kill,pause,drain,reset").split(",")


def run_producer(address, directory, name, call_timeout_seconds):
    trace = open(directory / f"{name}.trace", "w", buffering=1)
    config = {"bootstrap.servers": address, "reconnect.backoff.max.ms": 200, "log_level": 0}
    if os.environ.get("CLIENT_DEBUG"):
        config.update({"debug": os.environ["CLIENT_DEBUG"], "log_level": 7})
    consumer = Consumer({"group.id": name, "log_level": 0})
    producer = Producer({**config, "transactional.id": name, "linger.ms": 0, "batch.num.messages": 1, "message.timeout.ms": 5000})

    def record_event(*fields):
        trace.write(json.dumps([time.time(), *fields]) + "\n")

    def call_with_retries(function, *arguments, timeout_seconds=30):
        record_event("call", function.__name__)
        while True:
            try:
                return function(*arguments, timeout_seconds)
            except KafkaException as error:
                if not error.args[0].retriable():
                    raise

    def record_delivery(error, message):
        if not error:
            record_event("acknowledged", message.value().decode(), message.partition(), message.offset())

    try:
        call_with_retries(producer.init_transactions)
        for index in itertools.takewhile(lambda _: not (directory / "stop").exists(), itertools.count()):
            values = [f"{name}/{index}/{position}" for position in range(random.randint(1, 6))]
            producer.begin_transaction()
            try:
                if "recreate" in FAULTS and random.random() < 0.5:
                    producer.produce("temporary", values[0], partition=0)
                for value in values:
                    producer.produce("events", value, partition=random.randrange(PARTITION_COUNT), on_delivery=record_delivery)
                    time.sleep(random.choice([0, 0, 0.002, 0.03]))
                if has_offset := random.random() < 0.2:
                    call_with_retries(producer.send_offsets_to_transaction, [TopicPartition("events", 0, index)], consumer.consumer_group_metadata())
                if random.random() < 0.5:
                    call_with_retries(producer.commit_transaction)
                    record_event("committed", values, index if has_offset else None)
                    continue
                if method_name := os.environ.get("BEFORE_ABORT"):
                    getattr(producer, method_name)()
            except KafkaException as error:
                record_event("error", error.args[0].name())
                time.sleep(0.05)
            call_with_retries(producer.abort_transaction, timeout_seconds=call_timeout_seconds)
            record_event("aborted", values)
        record_event("finished")
    except Exception as error:
        record_event("failed", str(error))


def reset_connection():
    """Resets one TCP connection of this process."""
    for descriptor in random.sample(names := os.listdir("/proc/self/fd"), len(names)):
        try:
            if os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
                with socket.socket(fileno=os.dup(int(descriptor))) as connection:
                    if connection.family == socket.AF_INET:
                        return connection.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


def run_clients(address, directory):
    threads = [threading.Thread(target=run_producer, args=(address, directory, f"v{libversion()[0]}-{index}", [30, ABORT_TIMEOUT_SECONDS][index % 2]))
               for index in range(PRODUCER_COUNT)]
    for thread in threads:
        thread.start()
    while "reset" in FAULTS and not (directory / "stop").exists():
        time.sleep(0.15)
        reset_connection()


def inject_faults(cluster):
    deadline = time.monotonic() + int(os.environ.get("DURATION_SECONDS", 70))
    for fault in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.cycle(FAULTS or [None])):
        time.sleep(3)
        broker_id = random.randrange(2)
        if fault == "move":
            print_event("move", cluster.run_command("move", "events", random.randrange(PARTITION_COUNT), broker_id).returncode)
        elif fault == "recreate":
            cluster.admin.delete_topics(["temporary"], operation_timeout=30)["temporary"].result()
            cluster.create_topic("temporary")
        elif fault == "pause":
            cluster.send_signal(f"broker-{broker_id}", signal.SIGSTOP)
            time.sleep(3)
            cluster.send_signal(f"broker-{broker_id}", signal.SIGCONT)
        elif fault == "kill":
            cluster.send_signal(f"broker-{broker_id}", signal.SIGKILL)
        if fault in ("pause", "kill", "drain"):
            time.sleep(1)
            print_event(fault, cluster.run_command("restart", "broker", broker_id).returncode)


def check_transactions():
    with Cluster({"auto.create.topics.enable": "false"}, broker_count=2) as cluster:
        directory = cluster.directory.parent
        cluster.create_topic("events", PARTITION_COUNT)
        cluster.create_topic("temporary")
        command = [os.environ.get("CLIENT_PYTHON", sys.executable), __file__, "--client", cluster.get_client_config()["bootstrap.servers"], directory, *sys.argv[4:]]
        clients = [subprocess.Popen(command, env={**os.environ, "LD_LIBRARY_PATH": path}, stderr=open(directory / f"client-{index}.log", "w"))
                   for index, path in enumerate(os.environ.get("CLIENT_LIBRARY_PATHS", "").split(":"))]
        try:
            inject_faults(cluster)
            (directory / "stop").touch()
            wait_until(lambda: all(client.poll() is not None for client in clients), RECOVERY_TIMEOUT_SECONDS)
            exit_codes = [client.poll() for client in clients]
        finally:
            for client in clients:
                client.kill()
        traces = {path.stem: [json.loads(line)[1:] for line in path.read_text().splitlines()] for path in directory.glob("*.trace")}
        violations, counts = [f"the clients have {exit_codes=}"] if any(exit_codes) else [], collections.Counter()
        for name, events in traces.items():
            if events[-1] != ["finished"]:
                violations.append(f"producer={name} ended with {events[-2:]}")
                cluster.create_producer({"transactional.id": name}).init_transactions(30)
        records = [(value.decode(), partition, offset) for partition in range(PARTITION_COUNT) for offset, _, value in cluster.read_partition("events", partition)]
        positions, last_indexes = {value: [partition, offset] for value, partition, offset in records}, {}
        for value, partition, _ in records:
            name, *indexes = value.split("/")
            if (indexes := list(map(int, indexes))) <= last_indexes.get((name, partition), []):
                violations.append(f"value={value} is duplicated or reordered")
            last_indexes[name, partition] = indexes
        for name, events in traces.items():
            expected_offset = -1001
            for kind, *fields in events:
                counts[fields[0] if kind == "error" else kind] += 1
                if kind in ("committed", "aborted"):
                    violations += [f"{kind} value={value} is at {positions.get(value)}" for value in fields[0] if (value in positions) != (kind == "committed")]
                if kind == "committed" and fields[1] is not None:
                    expected_offset = fields[1]
                if kind == "acknowledged" and fields[2] is not None and fields[2] >= 0 and positions.get(fields[0], fields[1:]) != fields[1:]:
                    violations.append(f"acknowledged {fields} is at {positions[fields[0]]}")
            consumer = cluster.create_consumer({"group.id": name})
            offset = consumer.committed([TopicPartition("events", 0)], 30)[0].offset
            consumer.close()
            if offset != expected_offset and events[-1] == ["finished"]:
                violations.append(f"group={name} has offset={offset}, expected {expected_offset}")
    print(*violations[:30], sep="\n")
    assert counts["committed"] and counts["aborted"], counts
    return bool(violations), f"{len(violations)} violations in {len(records)} records; {dict(counts)}"


if sys.argv[1] == "--client":
    run_clients(sys.argv[2], Path(sys.argv[3]))
else:
    sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
    from support import Cluster, print_event, run_scenario, wait_until

    run_scenario(check_transactions)
