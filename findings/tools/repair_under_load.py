#!/usr/bin/env python3
"""Damages index objects on the object service's disk under load, runs `history repair`, and compares all acknowledged records.

SEED, FAULT_SECONDS and DAMAGED_COUNT (objects per round) are optional. --control damages nothing.
"""
import os
import random
import struct
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

PARTITION_COUNT = 4
TOPICS = {"plain": {}, "trimmed": {}, "compacted": {"cleanup.policy": "compact", "max.compaction.lag.ms": "3000"}}
FIRST_INDEX_KIND = 2


def list_index_objects(cluster):
    """Returns each index object's path, kind and footer position, the newest last."""
    objects = []
    for path in (cluster.get_node_directory("object-service-0") / "data" / "objects").iterdir():
        try:
            content = path.read_bytes()
            if (suffix_position := content.rfind(b"TLOB") - 4) > 0 and b"TLHOLES" not in content[:8]:
                footer_position = suffix_position - struct.unpack_from(">i", content, suffix_position)[0]
                if footer_position > 0 and content[footer_position] >= FIRST_INDEX_KIND:
                    objects.append((path.stat().st_mtime, path, content[footer_position], footer_position))
        except FileNotFoundError:
            pass
    return [entry[1:] for entry in sorted(objects)]


def check_repair(cluster, is_control):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    cluster.start_cluster(1, 1, {
        "broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000, "history.index.interval.ms": 4000, "history.poll.interval.ms": 300,
        "history.compaction.interval.ms": 4000, "history.erase.deadline.ms": 80_000, "history.index.page.extent.count": 4,
        "history.index.fold.extent.count": 4, "history.small.extent.bytes": 4096, "history.delete.delay.ms": 4000,
        "history.orphan.scan.interval.ms": 20_000, "controller.backup.interval.ms": 2000, "object.service.latency.ms": 5})
    for topic, config in TOPICS.items():
        cluster.create_topic(topic, PARTITION_COUNT, config)
    acknowledged = {(topic, partition): {} for topic in TOPICS for partition in range(PARTITION_COUNT)}
    admin, deleted_offsets, problems, stopped = cluster.create_admin(), {}, [], threading.Event()

    def record_delivery(error, message):
        if not error:
            acknowledged[message.topic(), message.partition()][message.offset()] = (message.key(), message.value())

    def send_load():
        producer, sequence = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "linger.ms": 100, "log_level": 0}), 0
        while not stopped.wait(0.05):
            sequence += 1
            for topic, partition in acknowledged:
                producer.produce(topic, random.randbytes(20 * 4 ** partition), b"%03d" % random.randrange(500), partition, on_delivery=record_delivery)
                if topic == "trimmed" and sequence % 200 == 0:
                    deleted_offsets[topic, partition] = offset = len(acknowledged[topic, partition]) // 2
                    admin.delete_records([TopicPartition(topic, partition, offset)])
            producer.poll(0)
        producer.flush(20)

    thread = threading.Thread(target=send_load, daemon=True)
    thread.start()
    time.sleep(20)
    deadline = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 100))
    while time.monotonic() < deadline and not problems:
        for path, kind, footer_position in generator.sample(list_index_objects(cluster)[-25:], 0 if is_control else int(os.environ.get("DAMAGED_COUNT", 1))):
            with open(path, "r+b") as file:
                file.write(bytes(footer_position))
            log_line(f"Zeroed {footer_position} bytes of an object of kind={kind}.")
        if all(cluster.run_command("history", "repair").returncode for _ in range(5)):
            problems.append("Five repairs failed")
        time.sleep(1)
    stopped.set()
    thread.join()
    time.sleep(25)  # Lets the deletions and an orphan scan use the rebuilt counts.
    cluster.run_command("restart", "broker", 0, logs=False)
    for (topic, partition), records in acknowledged.items():
        stored, reached_end = cluster.read_partition(topic, partition, 15)
        expected = {offset: record for offset, record in sorted(records.items()) if offset >= deleted_offsets.get((topic, partition), 0)}
        if topic == "compacted":
            expected = {offset: expected[offset] for offset in {record[0]: offset for offset, record in expected.items()}.values()}
        missing_count = count_missing({offset: record[1] for offset, record in expected.items()}, stored)
        if missing_count or not reached_end:
            problems.append(f"{topic}-{partition}: missing_count={missing_count} of {len(expected)}, reached_end={reached_end}")
    if all(cluster.run_command("history", "verify", "--read-data").returncode for _ in range(2)):
        problems.append("`history verify` failed")
    return (BUG if problems else HOLDS), f"acknowledged_count={sum(map(len, acknowledged.values()))}. Problems: {problems}"


run_reproduction(check_repair)
