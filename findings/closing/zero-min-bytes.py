#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Java and brod consumers with a min_bytes of 0 read through moves, quotas, object store outages, kills and pauses.
# --control omits those. Needs escript and the ERL_LIBS of ../markers/build-brod.sh. SEED selects the faults.
import collections
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../record"))
from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, create_java_command, run_reproduction, wait_until

CLIENT_COUNT = 15
SETTINGS = {"memory.bytes": "1536MiB", "wal.capacity.bytes": "128MiB", "cache.hot.bytes": "4MiB", "cache.cold.bytes": "16MiB", "flush.interval.ms": 2000,
            "history.poll.interval.ms": 700, "history.compaction.interval.ms": 5000, "history.index.interval.ms": 4000, "history.delete.delay.ms": 1000}


def produce_records(bootstrap, topic, keys_by_offset_by_partition, stop_event):
    """Adds the acknowledged records of committed transactions to keys_by_offset_by_partition."""
    is_transactional = topic != "plain"
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0,
                         **({"transactional.id": topic, "transaction.timeout.ms": 300000} if is_transactional else {})})
    if is_transactional:
        producer.init_transactions(60)
    while not stop_event.wait(0.1):
        results = []
        if is_transactional:
            producer.begin_transaction()
        for index in range(20):
            producer.produce(topic, os.urandom(1000), str(random.randrange(300)), index % 2, on_delivery=lambda *result: results.append(result))
        producer.flush()
        commits = not is_transactional or random.random() < 0.7
        while is_transactional:
            try:
                (producer.commit_transaction if commits else producer.abort_transaction)()
                break
            except KafkaException as error:
                if error.args[0].txn_requires_abort():
                    commits = False
                elif not error.args[0].retriable():
                    raise
        for error, message in results if commits else []:
            assert not error and message.offset() >= 0, f"error={error}, offset={message.offset()}"
            keys_by_offset_by_partition[topic, message.partition()][message.offset()] = message.key()


def inject_fault(cluster, name, generator):
    broker = generator.choice(cluster.brokers)
    print(time.strftime("%T"), name, broker)
    if name == "kill":
        cluster.kill_node(broker)
        time.sleep(3)
        cluster.start_nodes([broker])
    elif name == "pause":
        cluster.send_signal(broker, signal.SIGSTOP)
        time.sleep(generator.choice([1, 4]))
        cluster.send_signal(broker, signal.SIGCONT)
    elif name == "cut":
        end_cut = cluster.filter_packets([broker], cluster.nodes, True)
        time.sleep(6)
        end_cut()
    else:
        cluster.run_tidelog("fault", "object-service", f"--probability={name}=1")
        time.sleep(14)
        cluster.run_tidelog("fault", "object-service", f"--probability={name}=0")


def read_offsets(directory):
    offsets_by_reader = collections.defaultdict(list)
    for library in ("java", "brod"):
        for line in (directory / f"{library}.out").read_text().split("\n")[:-1]:
            client_id, topic, partition, offset = line.split()
            offsets_by_reader[client_id, topic, int(partition)].append(int(offset))
    return offsets_by_reader


def run_scenario(launcher, port, directory, is_control):
    cluster = Cluster(launcher, port, directory, SETTINGS, controller_count=1).start_nodes()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    topics = {"plain": {}, "transactional": {}, "compacted": {"cleanup.policy": "compact", "max.compaction.lag.ms": "5000", "delete.retention.ms": "600000"}}
    for future in admin.create_topics([NewTopic(topic, 2, 1, config=config) for topic, config in topics.items()]).values():
        future.result()
    expected, stop_event, producer_errors = collections.defaultdict(dict), threading.Event(), []
    threading.excepthook = producer_errors.append
    producers = [threading.Thread(target=produce_records, args=(cluster.bootstrap, topic, expected, stop_event)) for topic in topics]
    for producer in producers:
        producer.start()
    commands = {"java": create_java_command(SOURCE_DIRECTORY / "ZeroMinBytesReaders.java", cluster.bootstrap, CLIENT_COUNT, is_control),
                "brod": ["escript", SOURCE_DIRECTORY / "brod_readers.escript", cluster.bootstrap, str(CLIENT_COUNT)]}
    for library, command in commands.items():
        subprocess.Popen(command, cwd=directory, stdout=open(directory / f"{library}.out", "w"), stderr=open(directory / f"{library}.log", "w"))
    generator, deadline = random.Random(os.environ.get("SEED", "1")), time.monotonic() + 7 * CLIENT_COUNT + 15
    time.sleep(15)
    for name in [] if is_control else generator.sample(["unavailable", "stall", "corrupt-body", "kill", "kill", "pause", "pause", "cut"], 8):
        inject_fault(cluster, name, generator)
        time.sleep(5)
    time.sleep(max(0, deadline - time.monotonic()))
    stop_event.set()
    for producer in producers:
        producer.join()
    assert not producer_errors, producer_errors

    def have_readers_finished():
        time.sleep(3)
        offsets_by_reader = read_offsets(directory)
        return len(offsets_by_reader) == 12 * CLIENT_COUNT and all(offsets[-1] >= max(expected[key[1:]]) for key, offsets in offsets_by_reader.items())
    violations = [] if wait_until(have_readers_finished, 120) else ["A reader did not reach the end in 120 s"]
    offsets_by_reader = read_offsets(directory)
    for (client_id, topic, partition), offsets in sorted(offsets_by_reader.items()):
        keys_by_offset = expected[topic, partition]
        required = {key: offset for offset, key in sorted(keys_by_offset.items())}.values() if topic == "compacted" else keys_by_offset
        missing, unexpected = sorted(set(required) - set(offsets)), sorted(set(offsets) - set(keys_by_offset))
        if missing or unexpected or offsets != sorted(set(offsets)):
            violations.append(f"{client_id} {topic}-{partition}: {len(missing)} missing {missing[:3]}, {len(unexpected)} unexpected {unexpected[:3]}, "
                              f"ordered={offsets == sorted(set(offsets))}, last={offsets[-1]}")
    for node in cluster.nodes:
        if cluster.processes[node].poll() is not None:
            violations.append(f"{node} exited")
        cluster.kill_node(node)
    shutil.rmtree(directory / "data")
    print(*violations, sep="\n")
    return bool(violations), (f"{len(violations)} violations in {sum(map(len, offsets_by_reader.values()))} deliveries of {sum(map(len, expected.values()))} records, "
                              f"with {(directory / 'java.log').read_text().count('Requested a move')} reassignments")


run_reproduction(run_scenario)
