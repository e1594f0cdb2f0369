#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Plain and transactional producers write a compacted topic, whose partitions are also trimmed. Each client reads it in a group during
# the load, and then from random committed offsets. The readers idle at the end before one more record per partition.
# GO_READER is the program of group_reader.go, and NODE_PATH has kafkajs and @platformatic/kafka. --control leaves out moves and kills.
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from interop_support import *
from confluent_kafka import ConsumerGroupTopicPartitions, Producer
from confluent_kafka.admin import NewTopic

TOPIC, PARTITION_COUNT = "table", 48
CODECS = os.environ.get("CODECS", "none gzip").split()
TOPIC_CONFIG = {"cleanup.policy": "compact,delete", "max.compaction.lag.ms": "1000", "delete.retention.ms": "1000",
                **dict(pair.split("=") for pair in os.environ.get("TOPIC_CONFIG", "").split())}


def write_records(bootstrap, index, stop_event):
    """Returns the timestamps of committed records by (partition, offset), and the aborted pairs. Transactions use odd partitions."""
    is_transactional = index >= 3
    producer = Producer({"bootstrap.servers": bootstrap, "compression.type": CODECS[index % len(CODECS)], "enable.idempotence": True,
                         "log_level": 0, **({"transactional.id": f"writer-{index}"} if is_transactional else {})})
    if is_transactional:
        producer.init_transactions(60)
    timestamps = {True: {}, False: {}}
    while not stop_event.is_set():
        commits = not is_transactional or random.random() < 0.5
        if is_transactional:
            producer.begin_transaction()
        for _ in range(random.choice([1, 2, 5])):
            partition = random.randrange(PARTITION_COUNT) | is_transactional
            for _ in range(random.choice([1, 2, 5, 20])):
                value = None if random.random() < 0.4 else "v" * random.choice([0, 5, 300, 3000])
                producer.produce(TOPIC, value, random.choice([0, 1, 2, random.randrange(300)]).to_bytes(4, "big"), partition,
                                 on_delivery=lambda error, message, added=timestamps[commits]: error or added.update(
                                     {(message.partition(), message.offset()): message.timestamp()[1]}))
            time.sleep(random.choice([0, 0.02, 0.1]))
        producer.flush(60)
        if is_transactional:
            producer.commit_transaction(60) if commits else producer.abort_transaction(60)
    return timestamps[True], set(timestamps[False])


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    processes, start_offsets = {}, {}
    with start_cluster(launcher, port, directory, *FAST_MAINTENANCE_ARGUMENTS) as cluster:
        admin = cluster.create_admin()
        admin.create_topics([NewTopic(TOPIC, PARTITION_COUNT, 3, config=TOPIC_CONFIG)])[TOPIC].result()

        def start_readers(phase, max_bytes, choose_offsets):
            for name, command in list_reader_commands(directory).items():
                group_id = f"{name}-{phase}"
                if offsets := start_offsets.setdefault(group_id, choose_offsets()):
                    positions = [TopicPartition(TOPIC, *pair) for pair in offsets.items()]
                    admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id, positions)])[group_id].result()
                processes[group_id] = subprocess.Popen([*command, cluster.bootstrap, TOPIC, group_id, str(max_bytes)],
                                                       stdout=open(directory / f"{group_id}.out", "w"), stderr=open(directory / f"{group_id}.log", "w"))

        def move_partitions(count):
            for _ in range(count):
                if not is_control:
                    reassign_partitions(cluster.port, TOPIC, {index: random.randrange(3) for index in random.sample(range(PARTITION_COUNT), 12)})
                time.sleep(3)

        try:
            start_readers("live", 1 << 20, dict)
            stop_event = threading.Event()
            writers = [ThreadPoolExecutor().submit(write_records, cluster.bootstrap, index, stop_event) for index in range(7)]
            move_partitions(6)
            if not is_control:
                cluster.send_signal("broker-1", signal.SIGKILL)
                time.sleep(3)
                cluster.run_command("up", "--detach")
            move_partitions(3)
            stop_event.set()
            committed, aborted = {}, set()
            for writer in writers:
                committed.update(writer.result()[0])
                aborted |= writer.result()[1]
            end_offsets = {index: 1 + max(offset for partition, offset in committed if partition == index) for index in range(PARTITION_COUNT)}
            trims = [TopicPartition(TOPIC, index, random.randrange(end_offsets[index])) for index in range(0, PARTITION_COUNT, 3)]
            for future in admin.delete_records(trims).values():
                future.result()
            time.sleep(12)
            start_readers("late", 4000, lambda: {index: random.choice([random.randrange(end), max(0, end - random.randrange(8))])
                                                 for index, end in end_offsets.items() if random.random() < 0.8})
            move_partitions(6)
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
            for index in range(PARTITION_COUNT):
                producer.produce(TOPIC, "end", "end", index, on_delivery=lambda _, message: committed.update(
                    {(message.partition(), message.offset()): message.timestamp()[1]}))
            producer.flush(30)
            stored = {(message.partition(), message.offset()) for message in read_topic(cluster.bootstrap, TOPIC, PARTITION_COUNT)}

            def summarize_reader(group_id):
                rows = [tuple(map(int, line.split())) for line in (directory / f"{group_id}.out").read_text().split("\n")[:-1]]
                pairs = {row[:2] for row in rows}
                is_in_range = lambda pair: pair[1] >= start_offsets[group_id].get(pair[0], 0)
                return len(rows), {"missing": sorted(set(filter(is_in_range, stored)) - pairs),
                                   "early": sorted(pair for pair in pairs if not is_in_range(pair)),
                                   "uncommitted": [] if "kafka-go" in group_id else sorted(pairs - committed.keys()),
                                   "timestamps": [row for row in rows if committed.get(row[:2], row[2]) != row[2]]}, len(rows) - len(pairs)

            wait_until(lambda: not any(summarize_reader(group_id)[1]["missing"] for group_id in processes), 40, 3)
            failed_groups = []
            for group_id, process in processes.items():
                record_count, violations, repeated_count = summarize_reader(group_id)
                print_line(f"{group_id}: {record_count=} {repeated_count=} exit_code={process.poll()} "
                           + " ".join(f"{kind}={len(items)} {items[:4]}" for kind, items in violations.items() if items))
                if any(violations.values()):
                    failed_groups.append(group_id)
            return int(bool(failed_groups)), f"{failed_groups=} committed={len(committed)} aborted={len(aborted)} stored={len(stored)}"
        finally:
            for process in processes.values():
                process.kill()


run_script(run_scenario)
