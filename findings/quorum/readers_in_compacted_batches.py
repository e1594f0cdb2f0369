#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Key compaction removes random records of the batches of many producers. Each library then reads from random offsets, waits at the end,
# and must receive later records too. $GO_READER is a build of offset_reader.go. --control compacts nothing.
import os
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
TOOLS_DIRECTORY = SOURCE_DIRECTORY / "../../.tools"
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record, wait_until

SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false", "flush.interval.ms": 2000, "history.poll.interval.ms": 1000,
            "history.index.interval.ms": 2000}
TOPICS = ("plain", "idempotent", "transactional")
PYTHON_READER = """import sys
library, bootstrap, topic, start_offset, max_bytes = *sys.argv[1:4], int(sys.argv[4]), int(sys.argv[5]) or 1 << 20
if library == "kafka-python":
    import kafka
    consumer = kafka.KafkaConsumer(bootstrap_servers=bootstrap.split(","), isolation_level="read_committed", max_partition_fetch_bytes=max_bytes)
    consumer.assign([kafka.TopicPartition(topic, 0)])
    consumer.seek(kafka.TopicPartition(topic, 0), start_offset)
    for message in consumer:
        print(message.offset, flush=True)
import confluent_kafka
consumer = confluent_kafka.Consumer({"bootstrap.servers": bootstrap, "group.id": "reader", "max.partition.fetch.bytes": max_bytes, "enable.auto.commit": False})
consumer.assign([confluent_kafka.TopicPartition(topic, 0, start_offset)])
while True:
    print(consumer.poll().offset(), flush=True)
"""
COMMANDS = ({"kafka-go": [os.environ["GO_READER"]]}
            | {name: [TOOLS_DIRECTORY / "platformatic/bin/node", SOURCE_DIRECTORY / "offset_reader.cjs"] for name in ("kafkajs", "platformatic")}
            | {name: [sys.executable, "-c", PYTHON_READER] for name in ("kafka-python", "librdkafka")})


def write_batches(cluster, topic):
    """Returns the offsets of the aborted records."""
    generator, aborted_offsets, is_transactional = random.Random(os.environ.get("SEED", "1") + topic), set(), topic == "transactional"
    producers = [cluster.create_producer({"compression.type": ["gzip", "gzip", "none"][index % 3], "linger.ms": 1000, "enable.idempotence": topic != "plain"}
                                         | ({"transactional.id": f"writer-{index}"} if is_transactional else {})) for index in range(12)]
    for producer in producers:
        producer.init_transactions(60) if is_transactional else producer.list_topics(topic, 30)
    for batch_index in range(300):
        producer, offsets, record_count = producers[batch_index // 25 if batch_index % 2 else generator.randrange(12)], [], generator.choice([1, 2, 5, 20])
        superseded_fraction = generator.choice([0.1, 0.5, 0.9, 1])
        if is_transactional:
            producer.begin_transaction()
        for index in range(record_count):
            key = "shared" if generator.random() < superseded_fraction else f"{batch_index}-{index}"
            producer.produce(topic, generator.randbytes(generator.choice([50, 1000, 6000])).hex(), key, 0,
                             on_delivery=lambda _, message: offsets.append(message.offset()))
        assert producer.flush(60) == 0
        if is_transactional and generator.random() < 0.3:
            producer.abort_transaction(60)
            aborted_offsets.update(offsets)
        elif is_transactional:
            producer.commit_transaction(60)
        time.sleep(0.02)
    # The last batch loses its last record, a tombstone, after delete.retention.ms.
    producer = cluster.create_producer({"compression.type": "gzip", "linger.ms": 1000, "enable.idempotence": False})
    producer.list_topics(topic, 30)
    producer.produce(topic, "x" * 500, "last", 0)
    producer.produce(topic, None, "shared", 0)
    producer.flush(60)
    return aborted_offsets


def check_readers(cluster, readers):
    def read_offsets(path):
        return list(map(int, path.read_text().split()))

    for topic in TOPICS:
        cluster.create_topic(topic, config={} if IS_CONTROL else {"cleanup.policy": "compact", "max.compaction.lag.ms": 1000, "delete.retention.ms": 1000})
        cluster.run_command("move", topic, 0, 0)
    aborted_offsets = dict(zip(TOPICS, ThreadPoolExecutor().map(lambda topic: write_batches(cluster, topic), TOPICS)))
    for topic in TOPICS:
        cluster.run_command("move", topic, 0, 1)
    for topic in () if IS_CONTROL else TOPICS:
        wait_until(lambda: sum(key == b"shared" for _, key, _ in cluster.read_partition(topic)) == 0, 25, None, 2)
    time.sleep(5)
    stored = {topic: cluster.read_partition(topic) for topic in TOPICS}
    print_event({topic: (len(records), records[-1][:2]) for topic, records in stored.items()})
    environment = os.environ | {"NODE_PATH": f"{TOOLS_DIRECTORY}/node_modules:{TOOLS_DIRECTORY}/platformatic/node_modules"}
    generator = random.Random(os.environ.get("SEED", "1"))
    for topic in TOPICS:
        offsets = [offset for offset, _, _ in stored[topic]]
        removed_offset = generator.choice(sorted({offset + 1 for offset in offsets} - set(offsets)) if not IS_CONTROL else offsets)
        for library, command in COMMANDS.items():
            for start_offset, max_bytes in ((0, 0), (removed_offset, 20000)):
                path = cluster.directory.parent / f"{topic}-{library}-{start_offset}-{max_bytes}.txt"
                arguments = [library, cluster.get_client_config()["bootstrap.servers"], topic, str(start_offset), str(max_bytes)]
                readers.append((topic, start_offset, path, subprocess.Popen(command + arguments, stdout=path.open("w"),
                                                                            stderr=path.with_suffix(".log").open("w"), env=environment)))
    last_offsets = {topic: max(offset for offset, key, _ in stored[topic] if key == b"last") for topic in TOPICS}
    for _ in range(3):
        wait_until(lambda: all(last_offsets[topic] in read_offsets(path) for topic, _, path, _ in readers), 15)
        last_offsets = {topic: send_record(cluster.create_producer(), topic, f"end-{time.time()}", "end") for topic in TOPICS}
    wait_until(lambda: all(last_offsets[topic] in read_offsets(path) for topic, _, path, _ in readers), 15)
    failed_names, stored = [], {topic: {offset for offset, _, _ in cluster.read_partition(topic)} for topic in TOPICS}
    for topic, start_offset, path, process in readers:
        offsets = read_offsets(path)
        missing = sorted(offset for offset in stored[topic] - set(offsets) if offset >= start_offset)
        duplicate_count, earlier_count = len(offsets) - len(set(offsets)), sum(offset < start_offset for offset in offsets)
        # kafka-go reads uncommitted records.
        aborted_count = 0 if "kafka-go" in path.name else len(aborted_offsets[topic] & set(offsets))
        if missing or duplicate_count or earlier_count or aborted_count:
            failed_names.append(path.stem)
            print_event(f"{path.stem}: record_count={len(offsets)} missing_count={len(missing)} first_missing={missing[:4]} {duplicate_count=} "
                        f"{earlier_count=} {aborted_count=} last_offset={offsets[-1:]} exit_code={process.poll()}")
    return bool(failed_names), f"{len(failed_names)} of {len(readers)} readers failed"


def run_test():
    readers = []
    with Cluster(SETTINGS, broker_count=2) as cluster:
        try:
            return check_readers(cluster, readers)
        finally:
            for *_, process in readers:
                process.kill()


run_scenario(run_test)
