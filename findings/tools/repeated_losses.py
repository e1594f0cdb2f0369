#!/usr/bin/env python3
"""Runs `abandon-wal`, lossy restores, kills and moves in random order, and checks every record that the commands do not report as lost.

SEED and STEP_COUNT are optional. Backups are not periodic, so a lossy restore meets volumes that have been used since. --control has no loss.
"""
import os
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *
from confluent_kafka.admin import NewPartitions

SETTINGS = {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 3000, "controller.backup.interval.ms": 0, "volume.create.ms": 50,
            "volume.attach.min.ms": 20, "volume.attach.max.ms": 100, "volume.api.calls.per.second": 50, "object.service.latency.ms": 10,
            "wal.capacity.bytes": "128MiB", "history.poll.interval.ms": 1000, "history.compaction.interval.ms": 8000}


class LossChecker:
    def __init__(self, cluster):
        self.cluster, self.generator = cluster, random.Random(int(os.environ.get("SEED", 1)))
        self.partition_count, self.sequence = 2, 0
        self.acknowledged, self.required_keys, self.hidden_keys, self.problems = {}, set(), set(), []

    def send_records(self, producer):
        keys = []

        def record_delivery(error, message):
            key = message.partition(), message.offset()
            if error or self.acknowledged.setdefault(key, message.value()) != message.value():
                self.problems.append(f"A send failed with {error}" if error else f"{key} was assigned twice")
            keys.append(key)

        for index in range(5 * self.partition_count):
            self.sequence += 1
            producer.produce("events", b"%d" % self.sequence, partition=index % self.partition_count, on_delivery=record_delivery)
        if producer.flush(60):
            self.problems.append("Sends timed out")
        return keys

    def write_transactions(self):
        """The second transaction's records are usually uploaded before its marker."""
        admin = self.cluster.create_admin()
        if len(admin.list_topics("events", 30).topics["events"].partitions) < self.partition_count:
            admin.create_partitions([NewPartitions("events", self.partition_count)])["events"].result()
        producer = Producer({"bootstrap.servers": self.cluster.bootstrap, "transactional.id": "writer", "log_level": 0})
        producer.init_transactions(90)
        for delay_seconds in (0, 4):
            producer.begin_transaction()
            keys = self.send_records(producer)
            time.sleep(delay_seconds)
            commits = self.generator.random() < 0.6
            (producer.commit_transaction if commits else producer.abort_transaction)(60)
            (self.required_keys if commits else self.hidden_keys).update(keys)

    def check_records(self):
        for partition in range(self.partition_count):
            stored, reached_end = self.cluster.read_partition("events", partition, 40)
            stored = {(partition, offset): value for offset, value in stored.items()}
            missing = sorted(key for key in self.required_keys if key[0] == partition and key not in stored)
            wrong = [key for key, value in stored.items() if key in self.hidden_keys or self.acknowledged.get(key) != value]
            if missing or wrong or not reached_end:
                self.problems.append(f"partition={partition}: missing={missing[:6]}, wrong={wrong[:6]}, reached_end={reached_end}")

    def abandon_wal(self):
        wal_epoch, volume_id = find_open_wal(self.cluster, self.generator.randrange(2))
        self.cluster.run_command("down", logs=False)
        for suffix in (".state", ".data"):
            (get_volumes_directory(self.cluster) / (volume_id + suffix)).unlink()
        self.cluster.run_command("up", "--detach", logs=False).check_returncode()
        report = self.cluster.run_command("abandon-wal", wal_epoch, "--confirm", logs=False).stdout
        log_line(*[line for line in report.splitlines() if not line.startswith("__")])
        ranges = [(partition, start, int(start) + 2 ** 30) for partition, start in re.findall(r"events-(\d+) loses every record from offset (\d+)", report)]
        ranges += re.findall(r"events-(\d+) loses offsets (\d+) to (\d+)", report)
        ranges += [(partition, start, int(start) + 4) for partition, start in re.findall(r"events-(\d+) loses the transaction .* offset (\d+)", report)]
        self.required_keys -= select_keys(self.required_keys, ranges)

    def restore_with_loss(self, restore_count=1):
        for _ in range(restore_count):
            self.cluster.run_command("down", logs=False)
            self.cluster.delete_mirror_volumes(100)
            self.cluster.clear_data_directory("controller-0")
            report = self.cluster.run_command("quorum", "restore", "--into", self.cluster.get_node_directory("controller-0") / "data",
                                              "--accept-data-loss").stdout
        ranges = [(partition, *bounds.split("-")) for partition, text in re.findall(r"events-(\d+) recovers offsets (.*) and", report) for bounds in text.split()]
        self.required_keys = select_keys(self.required_keys, ranges)
        for partition, start, outcome in re.findall(r"events-(\d+) has lost the outcome .* offset (\d+), which counts as (\w+)", report):
            keys = self.hidden_keys if outcome == "committed" else self.required_keys
            keys -= select_keys(keys, [(partition, start, int(start) + 4)])
        self.cluster.run_command("up", "--detach", logs=False).check_returncode()

    def restore_twice(self):
        self.restore_with_loss(2)

    def kill_broker(self):
        self.cluster.stop_node(f"broker-{self.generator.randrange(2)}")
        self.cluster.run_command("up", "--detach", logs=False).check_returncode()

    def store_backup(self):
        self.cluster.run_command("restart", "controller", 0, logs=False).check_returncode()

    def add_partition(self):
        self.partition_count = min(4, self.partition_count + 1)


def select_keys(keys, ranges):
    return {key for key in keys for partition, first, last in ranges if key[0] == int(partition) and int(first) <= key[1] <= int(last)}


def check_losses(cluster, is_control):
    cluster.start_cluster(2, 1, SETTINGS)
    cluster.create_topic("events", 2)
    checker = LossChecker(cluster)
    checker.write_transactions()
    checker.store_backup()
    checker.write_transactions()
    actions = [checker.kill_broker, checker.store_backup, checker.add_partition]
    actions += [] if is_control else [checker.abandon_wal, checker.abandon_wal, checker.restore_with_loss, checker.restore_with_loss, checker.restore_twice]
    for _ in range(int(os.environ.get("STEP_COUNT", 10))):
        if checker.generator.random() < 0.4:
            cluster.run_command("move", "events", 0, checker.generator.randrange(2), logs=False)
        action = checker.generator.choice(actions)
        log_line(action.__name__)
        action()
        checker.write_transactions()
        time.sleep(0.3)
        checker.check_records()
        if checker.problems:
            break
        checker.write_transactions()
    checker.problems += [line for node in ("broker-0", "broker-1", "controller-0") for line in cluster.search_log(node, "Halting after|rolled back")]
    if cluster.run_command("history", "verify", "--read-data").returncode:
        checker.problems.append("`history verify` failed")
    return (BUG if checker.problems else HOLDS), f"required_count={len(checker.required_keys)}. Problems: {checker.problems[:12]}"


run_reproduction(check_losses)
