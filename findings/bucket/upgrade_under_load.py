#!/usr/bin/env python3
"""Checks acknowledged records through kills, changes of release in any order and restores.

OLD_LAUNCHER is the launcher of 8f42828f, which writes the cluster first. SEED and FAULT_SECONDS are optional.
With LOSSY=1, only the current release runs, and the checked partitions are added after a lossy restore. --control has no faults.
"""
import os
import random
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *
from confluent_kafka.admin import NewPartitions

CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]
TOPICS = {"plain": {}, "trimmed": {}, "compacted": {"cleanup.policy": "compact", "max.compaction.lag.ms": "3000"}}


def find_offset(consumer, query):
    """Repeats a timestamp lookup that a move has refused."""
    for _ in range(20):
        try:
            return consumer.offsets_for_times([query], 30)[0].offset
        except KafkaException:
            time.sleep(0.5)
            consumer.list_topics(query.topic, 10)
    raise RuntimeError(f"20 lookups of {query} failed")


def check_cluster(cluster, is_control):
    generator, is_lossy = random.Random(int(os.environ.get("SEED", 1))), "LOSSY" in os.environ
    new_launcher = cluster.launcher
    launchers = [new_launcher, new_launcher, new_launcher if is_lossy else os.environ["OLD_LAUNCHER"]]
    cluster.launcher = launchers[-1]
    controller_count = 1 if is_lossy else 3
    cluster.start_cluster(2, controller_count, {
        "broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000, "history.index.interval.ms": 2500, "history.poll.interval.ms": 500,
        "history.compaction.interval.ms": 4000, "history.erase.deadline.ms": 40_000, "history.index.page.extent.count": 4,
        "wal.capacity.bytes": "64MiB", "object.service.faults.per.million": 3000, "object.timeout.ms": 2000},
        [] if is_lossy else ["--volume-services", 2, "--object-services", 2])
    for topic, config in TOPICS.items():
        cluster.create_topic(topic, 1, config)
    if is_lossy:
        cluster.run_command("down", logs=False)
        cluster.delete_mirror_volumes(1)
        cluster.restore_controller("--accept-data-loss").check_returncode()
        cluster.run_command("up", "--detach", logs=False).check_returncode()
    admin = cluster.create_admin()
    for future in admin.create_partitions([NewPartitions(topic, 1 + len(CODECS)) for topic in TOPICS]).values():
        future.result()
    acknowledged = {(topic, index + 1): {} for topic in TOPICS for index in range(len(CODECS))}
    deleted_offsets, problems, stopped = {}, [], threading.Event()

    def record_delivery(error, message):
        if error:
            log_line("A send failed:", error)
        elif message.offset() is not None:
            record = (message.key(), message.value(), message.timestamp()[1])
            if acknowledged[message.topic(), message.partition()].setdefault(message.offset(), record) != record:
                problems.append(f"{message.topic()}-{message.partition()} assigned offset={message.offset()} twice")

    def send_load():
        producers = [Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0,
                               "compression.type": codec, "linger.ms": 200}) for codec in CODECS]
        sequence = 0
        while not stopped.wait(0.03):
            sequence += 1
            for index, producer in enumerate(producers):
                for topic in TOPICS:
                    producer.produce(topic, b"%d-" % sequence + b"x" * 200, b"%d" % random.randrange(200), index + 1,
                                     timestamp=int(time.time() * 1000) - random.randrange(3000), on_delivery=record_delivery)
                producer.poll(0)
                if sequence % 200 == 0 and len(records := acknowledged["trimmed", index + 1]) > 100:
                    deleted_offsets["trimmed", index + 1] = offset = max(records) - 70
                    admin.delete_records([TopicPartition("trimmed", index + 1, offset)])
        for producer in producers:
            if producer.flush(20):
                problems.append("A producer has outstanding sends")

    time.sleep(1)
    thread = threading.Thread(target=send_load, daemon=True)
    thread.start()
    time.sleep(12)
    deadline = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 150))
    while time.monotonic() < deadline and not is_control:
        cluster.launcher = generator.choice(launchers)
        action = generator.choice(["broker", "broker", "controller", "controller", "all", "restore", "pause"])
        log_line(action, "current" if cluster.launcher == new_launcher else "previous")
        node_id = generator.randrange(2 if action == "broker" else controller_count)
        if action == "pause":
            cluster.send_signal(f"controller-{node_id}", signal.SIGSTOP)
            time.sleep(4)
            cluster.send_signal(f"controller-{node_id}", signal.SIGCONT)
        elif action in ("broker", "controller"):
            cluster.stop_node(f"{action}-{node_id}")
            cluster.run_command("restart", action, node_id, "--timeout", 60).check_returncode()
        else:
            for node_id in range(controller_count):
                cluster.stop_node(f"controller-{node_id}")
                if action == "restore":
                    cluster.clear_data_directory(f"controller-{node_id}")
            if action == "restore":
                cluster.restore_controller().check_returncode()
            cluster.launcher = generator.choice(launchers)
            cluster.run_command("up", "--detach", logs=False).check_returncode()
        time.sleep(4)
    stopped.set()
    thread.join()
    cluster.launcher = new_launcher
    consumer = create_consumer(cluster, "lookup", "error")
    for (topic, partition), records in acknowledged.items():
        stored, reached_end = cluster.read_partition(topic, partition)
        expected = {offset: record for offset, record in sorted(records.items()) if offset >= deleted_offsets.get((topic, partition), 0)}
        if topic == "compacted":
            expected = {offset: expected[offset] for offset in {record[0]: offset for offset, record in expected.items()}.values()}
        missing_count = count_missing({offset: record[1] for offset, record in expected.items()}, stored)
        log_line(f"{topic}-{partition}: acknowledged={len(records)}, stored={len(stored)}, first_offset={min(stored, default=None)}")
        if missing_count or not reached_end or len(set(stored.values())) < len(stored):
            problems.append(f"{topic}-{partition}: missing_count={missing_count}, reached_end={reached_end}")
        if topic == "plain":
            for _, _, timestamp in generator.sample(list(expected.values()), 10):
                offset = find_offset(consumer, TopicPartition(topic, partition, timestamp))
                if offset != next(offset for offset, record in expected.items() if record[2] >= timestamp):
                    problems.append(f"{topic}-{partition}: wrong offset={offset} for timestamp={timestamp}")
    cluster.run_command("status", "--check")
    cluster.run_command("history", "jobs")
    for _ in range(3):  # An injected fault can fail a listing, which the command does not repeat.
        if "The request failed" not in (result := cluster.run_command("history", "verify", "--read-data")).stdout:
            break
    if result.returncode:
        problems.append("`history verify` failed")
    return (BUG if problems else HOLDS), f"Problems: {problems[:20]}"


run_reproduction(check_cluster)
