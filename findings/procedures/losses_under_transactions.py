#!/usr/bin/env python3
"""Abandons WALs under transactional load, between moves, object store outages, kills and restores, and checks what must survive.

SEED and ROUND_COUNT (5) are optional. --control abandons no WAL.
"""
import collections
import os
import random
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

TOPICS = {"plain": {}, "txn": {}, "table": {"cleanup.policy": "compact", "max.compaction.lag.ms": "2000", "delete.retention.ms": "1000"}}
PARTITIONS = [(topic, index) for topic in TOPICS for index in range(3)]
SETTINGS = {
    "broker/memory.bytes": "1536MiB", "wal.capacity.bytes": "128MiB", "flush.interval.ms": 3000, "history.index.interval.ms": 4000,
    "history.poll.interval.ms": 500, "history.compaction.interval.ms": 5000, "history.erase.deadline.ms": 80_000,
    "history.index.page.extent.count": 4, "history.index.fold.extent.count": 8, "history.delete.delay.ms": 2000,
    "history.orphan.scan.interval.ms": 20_000, "controller.backup.interval.ms": 5000, "object.service.latency.ms": 5,
    "volume.create.ms": 50, "volume.attach.min.ms": 20, "volume.attach.max.ms": 200, "volume.api.calls.per.second": 50}
Record = collections.namedtuple("Record", "partition offset key value timestamp_ms transaction")


class Load:
    def __init__(self, cluster):
        self.cluster, self.records, self.transactions, self.stopped = cluster, [], {}, threading.Event()
        self.threads = [threading.Thread(target=self.send_records, args=(index,), daemon=True) for index in range(7)]
        for thread in self.threads:
            thread.start()

    def send_records(self, producer_index):
        """Producer 0 is idempotent, and the others are transactional."""
        generator, producer, sequence = random.Random(producer_index), None, 0
        partitions = [partition for partition in PARTITIONS if (partition[0] == "plain") == (producer_index == 0)]
        config = {"bootstrap.servers": self.cluster.bootstrap, "enable.idempotence": True, "log_level": 0, "reconnect.backoff.max.ms": 500}
        if producer_index:
            config |= {"transactional.id": f"producer-{producer_index}", "transaction.timeout.ms": 40_000}
        while not self.stopped.is_set():
            sequence += 1
            name = b"%d-%d" % (producer_index, sequence)
            transaction = self.transactions[name] = {"name": name, "outcome": "aborted" if producer_index else "plain"}

            def record_delivery(error, message, transaction=transaction):
                if not error and message.offset() is not None and message.offset() >= 0:
                    self.records.append(Record((message.topic(), message.partition()), message.offset(), message.key(), message.value(),
                                               message.timestamp()[1], transaction))
            try:
                if producer is None:
                    producer = Producer(config)
                    if producer_index:
                        producer.init_transactions(40)
                if producer_index:
                    producer.begin_transaction()
                for index in range(generator.randint(1, 3 * producer_index ** 2 + 3)):
                    topic, partition = generator.choice(partitions)
                    key = b"%d" % (int(time.monotonic() - START_TIME) + generator.randrange(6))
                    producer.produce(topic, name + b":%d" % index, key, partition, on_delivery=record_delivery)
                    producer.poll(0)
                    time.sleep(0.04)
                producer.flush(40)
                if producer_index and generator.random() < 0.6:
                    transaction["outcome"] = "unknown"
                    producer.commit_transaction(40)
                    transaction.update(outcome="committed", end_time=time.monotonic())
                elif producer_index:
                    producer.abort_transaction(40)
            except (KafkaException, SystemError) as error:
                log_line(f"producer_index={producer_index}: {str(error)[:160]}")
                producer = None


def read_range(cluster, partition, start_offset, isolation_level="read_committed"):
    """Returns the values by offset up to the next lost range or the end, and the error that ended the read."""
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "reader", "enable.auto.commit": False, "log_level": 0,
                         "enable.partition.eof": True, "auto.offset.reset": "error", "fetch.wait.max.ms": 50, "isolation.level": isolation_level})
    consumer.assign([TopicPartition(*partition, start_offset)])
    values = {}
    while (message := consumer.poll(10)) is not None and not message.error():
        values[message.offset()] = message.value()
    consumer.close()
    return values, None if message is None else message.error()


def check_partition(cluster, load, partition, lost_ranges, listed_offsets, loss_intervals):
    problems = collections.defaultdict(list)
    stored, reached_end = cluster.read_partition(*partition, 40)
    if not reached_end:
        problems["end not reached"].append(max(stored, default=None))
    segments = {}
    for start_offset in {0} | {end for _, end in lost_ranges}:
        values, error = read_range(cluster, partition, start_offset)
        segments |= values
        if error is None or any(start_offset <= start < max(values, default=0) for start, _ in lost_ranges):
            problems["no error at a lost range"].append(start_offset)
    problems["reads differ"] = sorted(set(stored.items()) ^ set(segments.items()))
    records = sorted((record for record in load.records if record.partition == partition), key=lambda record: record.offset)
    problems["offset reused"] = [offset for offset, count in collections.Counter(record.offset for record in records).items() if count > 1]
    problems["aborted record visible"] = [item for item in stored.items() if load.transactions[item[1].split(b":")[0]]["outcome"] == "aborted"]
    listed_names = {record.transaction["name"] for record in records if record.offset in listed_offsets}
    last_offsets = {record.key: record.offset for record in records if record.offset in stored}
    for record in records:
        transaction = record.transaction
        if (stored.get(record.offset) != record.value and transaction["outcome"] in ("plain", "committed")
                and not any(start <= record.offset < end for start, end in lost_ranges) and transaction["name"] not in listed_names
                and not any(start <= transaction.get("end_time", 0) <= end for start, end in loss_intervals)
                and not (partition[0] == "table" and last_offsets.get(record.key, -1) > record.offset)):
            problems["record missing"].append((record.offset, record.key, record.value))
    if partition[0] == "plain":
        consumer = create_consumer(cluster, "reader", "error")
        surviving = [record for record in records if record.offset in stored]
        for record in random.sample(records, 40):
            expected = next((match.offset for match in surviving if match.timestamp_ms >= record.timestamp_ms), -1)
            actual = consumer.offsets_for_times([TopicPartition(*partition, record.timestamp_ms)], 20)[0].offset
            if actual != expected and not (actual in stored and all(match.offset != actual for match in surviving)):
                problems["wrong timestamp lookup"].append((expected, actual))
        consumer.close()
    return [f"{partition}: {kind}: count={len(items)} {items[:5]}" for kind, items in problems.items() if items]


def check_losses(cluster, is_control):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    cluster.start_cluster(3, 1, SETTINGS)
    for topic, config in TOPICS.items():
        cluster.create_topic(topic, 3, config)
    load, lost_ranges, listed_offsets, loss_intervals = Load(cluster), collections.defaultdict(list), collections.defaultdict(set), []
    time.sleep(8)
    for _ in range(int(os.environ.get("ROUND_COUNT", 5))):
        has_outage = generator.random() < 0.7
        if has_outage:
            cluster.run_command("fault", "object-service", "--unavailable", "true")
        for _ in range(generator.randint(1, 3)):
            moves = [threading.Thread(target=cluster.run_command, args=("move", *partition, generator.randrange(3), "--timeout", 10), kwargs={"logs": False})
                     for partition in generator.sample(PARTITIONS, 5)]
            for thread in moves:
                thread.start()
            for thread in moves:
                thread.join()
        broker_ids = generator.sample(range(3), generator.choice([1, 1, 2]))
        wals = [match for match in re.findall(r"WAL (\d+) is \w+, on volume (\S+) .* broker (\d+)", cluster.run_command("inspect-wal").stdout)
                if int(match[2]) in broker_ids and not is_control]
        start_time = time.monotonic()
        for node_name in ["volume-service-0", *(f"broker-{broker_id}" for broker_id in broker_ids)]:
            cluster.stop_node(node_name)
        for _, volume_id, _ in wals:
            for suffix in (".state", ".data"):
                (get_volumes_directory(cluster) / (volume_id + suffix)).unlink(missing_ok=True)
        cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
        time.sleep(5)
        for wal_epoch, _, _ in wals:
            result = cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--timeout", 40, logs=False)
            log_line(result.returncode, "\n".join(line for line in result.stdout.splitlines() if not line.startswith("__")))
            for topic, index, loss in re.findall(r"(?m)^(\w+)-(\d+) loses (.*)", result.stdout):
                numbers = [int(number) for number in re.findall(r"\d+", loss)]
                if loss.startswith("the transaction"):
                    listed_offsets[topic, int(index)].add(numbers[1])
                else:
                    lost_ranges[topic, int(index)].append((numbers[0], numbers[1] + loss.startswith("offsets")))
        loss_intervals.append((start_time - 1, time.monotonic()))
        cluster.run_command("restart", "broker", *broker_ids, "--timeout", 8 if has_outage else 40, logs=False)
        step = generator.choice(["none", "kill", "restore"])
        if step == "kill":
            cluster.stop_node(f"broker-{generator.randrange(3)}")
        cluster.run_command("fault", "object-service", "--unavailable", "false", logs=False)
        if step == "restore":
            cluster.stop_node("controller-0")
            cluster.restore_controller().check_returncode()
        cluster.run_command("up", "--detach", logs=False).check_returncode()
        time.sleep(generator.choice([3, 12]))
    time.sleep(10)
    load.stopped.set()
    for thread in load.threads:
        thread.join(90)
    time.sleep(15)
    problems = []
    for partition in PARTITIONS:
        load.transactions[b"end"] = {"outcome": "plain"}
        end_offset = min(cluster.send_records(partition[0], [b"end"], partition[1])) if partition[0] == "txn" else None
        if end_offset is not None and not wait_until(lambda: read_range(cluster, partition, end_offset)[0], 45):
            problems.append(f"{partition}: offset={end_offset} does not become stable")
        problems += check_partition(cluster, load, partition, lost_ranges[partition], listed_offsets[partition], loss_intervals)
    for arguments in (("history", "verify", "--read-data"), ("history", "jobs"), ("status", "--check")):
        if cluster.run_command(*arguments).returncode:
            problems.append(f"{arguments} failed")
    outcomes = collections.Counter(transaction["outcome"] for transaction in load.transactions.values())
    return (BUG if problems else HOLDS if outcomes["committed"] else UNKNOWN), "\n".join([f"acknowledged_count={len(load.records)}, outcomes={dict(outcomes)}", *problems])


if __name__ == "__main__":
    run_reproduction(check_losses)
