#!/usr/bin/env python3
"""Checks that retention, key compaction and erasure remove neither too much nor too little under faults.

SEED, FAULT_SECONDS and ACTIONS (a comma-separated list) are optional. With OLD_LAUNCHER, the launcher of 8f42828f, that release
writes the cluster first, and nodes restart with either release until the final upgrade. The actions `damage` and `lossy-restore`
are not defaults, and the latter turns the transactions off. --control has no faults.
"""
import itertools
import os
import random
import struct
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

PARTITION_COUNT, RETENTION_MS, RETENTION_BYTES, ERASE_DEADLINE_SECONDS = 3, 40_000, 100_000, 64
COMPACTED = {"cleanup.policy": "compact", "max.compaction.lag.ms": "4000", "delete.retention.ms": "15000"}
TOPICS = {"plain": {}, "trimmed": {}, "timed": {"retention.ms": str(RETENTION_MS)}, "sized": {"retention.bytes": str(RETENTION_BYTES)},
          "compacted": COMPACTED, "compacted-trimmed": {**COMPACTED, "cleanup.policy": "compact,delete"},
          "compacted-lagged": {**COMPACTED, "min.compaction.lag.ms": "8000", "max.compaction.lag.ms": "9000"},
          "txn-compacted": COMPACTED, "txn-trimmed": {}}
FIRST_INDEX_KIND = 2
VALUE_PATTERN = re.compile(rb"<<[\w-]+/\d+/\d+>>")
ACTIONS = os.environ.get(
    "ACTIONS", "broker,broker,controller,controllers,restore,pause-broker,pause-controller,pause-objects,objects,drain,repair,full-stop").split(",")


class Workload:
    def __init__(self, cluster):
        self.cluster, self.admin, self.sequence = cluster, cluster.create_admin(), itertools.count()
        self.acknowledged = {(topic, partition): {} for topic in TOPICS for partition in range(PARTITION_COUNT)}
        self.requested_starts, self.confirmed_starts, self.aborted_values, self.undecided_values = {}, {}, set(), set()
        self.problems, self.stopped, self.scan_count = [], threading.Event(), 0
        self.lost_ranges, self.restore_lock = {key: [] for key in self.acknowledged}, threading.Lock()

    def report_problem(self, text):
        log_line("PROBLEM:", text)
        self.problems.append(text)

    def create_producer(self, **config):
        return Producer({"bootstrap.servers": self.cluster.bootstrap, "enable.idempotence": True, "log_level": 0, "linger.ms": 100, **config})

    def send_record(self, producer, topic, partition, on_delivery):
        value = b"<<%s/%d/%d>>" % (topic.encode(), partition, next(self.sequence)) + b"x" * random.choice([10, 100, 1500])
        is_tombstone = "compacted" in topic and random.random() < 0.1
        producer.produce(topic, None if is_tombstone else value, b"%d" % int(random.expovariate(1 / 40)), partition, on_delivery=on_delivery)
        return value

    def record_delivery(self, error, message):
        if error or message.offset() is None:
            log_line("A send has no offset:", error)
        elif (message.topic(), message.partition()) in self.acknowledged:
            record = (message.key(), message.value(), message.timestamp()[1])
            if self.acknowledged[message.topic(), message.partition()].setdefault(message.offset(), record) != record:
                self.report_problem(f"{message.topic()}-{message.partition()} assigned offset={message.offset()} twice")

    def send_plain_load(self):
        producer = self.create_producer()
        while not self.stopped.wait(0.03):
            for topic, partition in self.acknowledged:
                if not topic.startswith("txn") and random.random() < (1, 0.2, 0.01)[partition]:
                    self.send_record(producer, topic, partition, self.record_delivery)
            producer.poll(0)
        if producer.flush(60):
            raise RuntimeError("The producer has outstanding sends")

    def send_transactions(self):
        producer = None
        while not self.stopped.wait(0.05):
            deliveries, values = [], []
            try:
                if producer is None:
                    producer = self.create_producer(**{"transactional.id": threading.current_thread().name, "transaction.timeout.ms": 120_000})
                    producer.init_transactions(120)
                producer.begin_transaction()
                for _ in range(random.randrange(1, 30)):
                    values.append(self.send_record(producer, random.choice(["txn-compacted", "txn-trimmed"]), random.randrange(PARTITION_COUNT),
                                                   lambda error, message: deliveries.append((error, message))))
                producer.flush(100)
                time.sleep(random.choice([0, 0, 0, 0, 0.3, 0.3, 5]))
                if random.random() < 0.3:
                    self.aborted_values.update(values)
                    producer.abort_transaction(100)
                else:
                    producer.commit_transaction(100)
                    for delivery in deliveries:
                        self.record_delivery(*delivery)
            except KafkaException as error:
                log_line("A transaction failed:", error)
                self.undecided_values.update(values)
                producer = None

    def delete_data(self):
        for round_index in itertools.count():
            if self.stopped.wait(2):
                return
            key = random.choice([key for key in self.acknowledged if "trimmed" in key[0]])
            try:
                if offsets := sorted(self.acknowledged[key].copy()):
                    offset = random.choice(offsets[len(offsets) // 3:])
                    self.requested_starts[key] = max(offset, self.requested_starts.get(key, 0))
                    confirmed_starts = self.confirmed_starts
                    for future in self.admin.delete_records([TopicPartition(*key, offset)], request_timeout=20).values():
                        future.result()
                    confirmed_starts[key] = max(offset, confirmed_starts.get(key, 0))
                if round_index % 4 == 0:
                    self.cluster.create_topic(topic := f"temporary-{round_index}", 2)
                    producer = self.create_producer()
                    for index in range(40):
                        self.send_record(producer, topic, index % 2, None)
                    producer.flush(20)
                    self.delete_temporary_topics(topic)
            except KafkaException as error:
                log_line("A deletion failed:", error)
                self.admin = self.cluster.create_admin()

    def delete_temporary_topics(self, kept_topic=None):
        topics = [topic for topic in self.admin.list_topics(timeout=20).topics if topic.startswith("temporary") and topic != kept_topic]
        for future in (self.admin.delete_topics(topics, request_timeout=20) if topics else {}).values():
            future.result()

    def read_partitions(self, isolation_level, timeout_seconds):
        """Returns (key, value) by offset for each partition that was read to its end."""
        consumer = Consumer({"bootstrap.servers": self.cluster.bootstrap, "group.id": "reader", "enable.auto.commit": False, "log_level": 0,
                             "enable.partition.eof": True, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 100, "check.crcs": True,
                             "isolation.level": isolation_level})
        consumer.assign([TopicPartition(*key, -2) for key in self.acknowledged])
        stored, finished_keys, deadline = {key: {} for key in self.acknowledged}, set(), time.monotonic() + timeout_seconds
        while len(finished_keys) < len(stored) and time.monotonic() < deadline:
            for message in consumer.consume(10_000, 0.2):
                key = (message.topic(), message.partition())
                if not message.error():
                    stored[key][message.offset()] = (message.key(), message.value())
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    finished_keys.add(key)
        consumer.close()
        return {key: stored[key] for key in finished_keys}

    def restore_with_loss(self, volume_count):
        """Kills the controllers first, so that no backup follows the last job."""
        for role, count in (("controller", 3), ("broker", 3), ("volume-service", 1)):
            for node_id in range(count):
                self.cluster.send_signal(f"{role}-{node_id}", signal.SIGKILL)
        self.cluster.run_command("down", logs=False)
        self.cluster.delete_mirror_volumes(volume_count)
        for node_id in range(3):
            self.cluster.clear_data_directory(f"controller-{node_id}")
        (result := self.cluster.restore_controller("--accept-data-loss")).check_returncode()
        for topic, partition, ranges, next_offset in re.findall(r"(\S+)-(\d+) recovers (.*) and continues at offset (\d+)", result.stdout):
            bounds = [int(offset) for offset in re.findall(r"\d+", ranges) or (0, -1)] + [int(next_offset)]
            self.lost_ranges.get((topic, int(partition)), []).extend(range(last + 1, end) for last, end in zip(bounds[1::2], bounds[2::2]))
        self.confirmed_starts = {}

    def copy_records(self, key):
        return {offset: record for offset, record in self.acknowledged[key].copy().items()
                if not any(offset in lost_range for lost_range in self.lost_ranges[key])}

    def check_scan(self, is_final=False):
        before, confirmed_starts = {key: self.copy_records(key) for key in self.acknowledged}, self.confirmed_starts.copy()
        scan = self.read_partitions("read_committed", 60)
        if is_final and len(scan) < len(before):
            self.report_problem(f"Unreadable partitions: {sorted(set(before) - set(scan))}")
        for key, stored in scan.items():
            topic, records, end_offset = key[0], before[key], max(stored, default=-1)
            expected = {offset: record for offset, record in sorted(records.items()) if offset >= self.requested_starts.get(key, 0)
                        and (is_final or not topic.startswith("txn") or offset <= end_offset)}
            if topic == "timed":
                expected = {offset: record for offset, record in expected.items() if record[2] > time.time() * 1000 - RETENTION_MS}
            if topic == "sized":
                sizes = itertools.accumulate(len(record[1]) + 90 for record in reversed(expected.values()))
                expected = {offset: expected[offset] for offset, size in zip(reversed(expected), sizes) if is_final and size < RETENTION_BYTES}
            if "compacted" in topic:
                time.sleep(0.05)
                latest = {record[0]: offset for offset, record in sorted({**self.copy_records(key), **stored}.items())}
                expected = {offset: record for offset, record in expected.items() if latest[record[0]] == offset and record[1]
                            and (is_final or not topic.startswith("txn"))}
                if is_final and (stale := [offset for offset, record in stored.items() if latest[record[0]] != offset]):
                    self.report_problem(f"{key} serves superseded offsets {stale[:5]}")
            if missing := [offset for offset, record in expected.items() if stored.get(offset) != record[:2]]:
                self.report_problem(f"{key} lacks {len(missing)} offsets {missing[:5]}; first_offset={min(stored, default=None)}")
            if min(stored, default=1 << 62) < confirmed_starts.get(key, 0):
                self.report_problem(f"{key} serves the deleted offset={min(stored)}")
            if aborted := [offset for offset, record in stored.items() if record[1] in self.aborted_values]:
                self.report_problem(f"{key} serves aborted offsets {aborted[:5]}")
            if is_final and topic == "timed" and stored:
                self.report_problem(f"{key} serves {len(stored)} expired records")
        self.scan_count += 1

    def scan_repeatedly(self):
        while not self.stopped.wait(2):
            with self.restore_lock:
                self.check_scan()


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


def damage_and_repair(cluster, workload, generator):
    for path, kind, footer_position in generator.sample(list_index_objects(cluster)[-30:], generator.choice([1, 3, 10])):
        try:
            with open(path, "r+b") as file:
                file.write(bytes(footer_position))
            log_line(f"Zeroed {footer_position} bytes of an object of kind={kind}.")
        except FileNotFoundError:
            pass
    time.sleep(generator.choice([0, 5, 25]))
    if all(cluster.run_command("history", "repair").returncode for _ in range(4)):
        workload.report_problem("Four repairs failed")
    elif cluster.run_command("history", "verify", "--read-data").returncode:
        workload.report_problem("`history verify` failed after a repair")


def inject_fault(cluster, workload, action, generator):
    node_id = generator.randrange(3)
    if action == "lossy-restore":
        with workload.restore_lock:
            workload.restore_with_loss(generator.choice([1, 2, 2]))
            cluster.run_command("up", "--detach", logs=False).check_returncode()
        if cluster.run_command("history", "verify", "--read-data").returncode:
            workload.report_problem("`history verify` failed after a lossy restore")
        time.sleep(20)
    elif action == "damage":
        damage_and_repair(cluster, workload, generator)
    elif action.startswith("pause"):
        node_name = "object-service-0" if action == "pause-objects" else f"{action[6:]}-{node_id}"
        cluster.send_signal(node_name, signal.SIGSTOP)
        time.sleep(generator.choice([2, 6, 20]))
        cluster.send_signal(node_name, signal.SIGCONT)
    elif action in ("broker", "controller", "objects"):
        cluster.stop_node("object-service-0" if action == "objects" else f"{action}-{node_id}")
    elif action == "drain":
        cluster.run_command("restart", "broker", node_id, "--timeout", 60, logs=False)
    elif action == "repair":
        cluster.run_command("history", "repair")
        cluster.run_command("history", "verify", "--read-data")
    elif action == "full-stop":
        cluster.run_command("down", logs=False)
    else:
        for node_id in range(3):
            cluster.stop_node(f"controller-{node_id}")
            if action == "restore":
                cluster.clear_data_directory(f"controller-{node_id}")
        if action == "restore":
            cluster.restore_controller().check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()


def list_bucket_values(cluster):
    paths_by_value = {}
    for path in (cluster.get_node_directory("object-service-0") / "data").rglob("*"):
        try:
            paths_by_value.update(dict.fromkeys(VALUE_PATTERN.findall(path.read_bytes()), path))
        except (FileNotFoundError, IsADirectoryError):
            pass
    return paths_by_value


def check_cluster(cluster, is_control):
    generator, new_launcher = random.Random(int(os.environ.get("SEED", 1))), cluster.launcher
    launchers = [new_launcher, os.environ.get("OLD_LAUNCHER", new_launcher)]
    cluster.launcher = launchers[-1]
    cluster.start_cluster(3, 3, {
        "broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000, "history.poll.interval.ms": 300, "history.compression.enabled": "false",
        "history.erase.deadline.ms": ERASE_DEADLINE_SECONDS * 1000, "history.index.page.extent.count": 4, "history.small.extent.bytes": 8192,
        "wal.capacity.bytes": "64MiB", "object.service.latency.ms": 10, "object.timeout.ms": 3000, "controller.backup.interval.ms": 15_000})
    for topic, config in TOPICS.items():
        cluster.create_topic(topic, PARTITION_COUNT, config)
    workload = Workload(cluster)
    threads = [threading.Thread(target=target, daemon=True) for target in (
        workload.send_plain_load, workload.delete_data, workload.scan_repeatedly,
        *[workload.send_transactions] * (0 if "lossy-restore" in ACTIONS else 2))]
    for thread in threads:
        thread.start()
    time.sleep(20)
    deadline = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 180))
    while time.monotonic() < deadline:
        if not is_control:
            cluster.launcher, action = generator.choice(launchers), generator.choice(ACTIONS)
            log_line(action, "current" if cluster.launcher == new_launcher else "previous")
            inject_fault(cluster, workload, action, generator)
        time.sleep(4)
    cluster.launcher = new_launcher
    if len(set(launchers)) > 1:
        for role in ("controller", "broker", "volume-service", "object-service"):
            cluster.run_command("restart", role, "--all", logs=False).check_returncode()
        cluster.run_command("finish-upgrade").check_returncode()
    workload.stopped.set()
    for thread in threads:
        thread.join()
    workload.delete_temporary_topics()
    time.sleep(RETENTION_MS / 1000 + 10)
    workload.check_scan(is_final=True)
    readable = {VALUE_PATTERN.match(value)[0] for stored in workload.read_partitions("read_uncommitted", 60).values()
                for _, value in stored.values() if value}
    time.sleep(ERASE_DEADLINE_SECONDS)
    if unerased := {value: path.name for value, path in list_bucket_values(cluster).items() if value not in readable}:
        workload.report_problem(f"The bucket has {len(unerased)} deleted values: {list(unerased.items())[:10]}")
    workload.check_scan(is_final=True)
    for arguments in (("status", "--check"), ("history", "verify", "--read-data")):
        if cluster.run_command(*arguments).returncode:
            workload.report_problem(f"{arguments} failed")
    return (BUG if workload.problems else HOLDS), (
        f"record_count={sum(map(len, workload.acknowledged.values()))}, scan_count={workload.scan_count}, problems={workload.problems[:20]}")


run_reproduction(check_cluster)
