#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Records sends, deletions, scans and timestamp lookups under moves, kills and pauses, and compares them with a model of the log.
# It also searches the bucket for removed records after history.erase.deadline.ms. With --control, there is no fault.
# Optional environment variables: SEED, DURATION_SECONDS, DEADLINE_SECONDS, and SETTINGS (KEY=VALUE, separated by spaces).
import bisect
import collections
import itertools
import os
import pickle
import random
import re
import signal
import struct
import sys
import threading
import time
import traceback
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, KafkaError, TopicPartition, encode_string, print_event, run_scenario

SEED = int(os.environ.get("SEED", 1))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 150))
DEADLINE_SECONDS = int(os.environ.get("DEADLINE_SECONDS", 60))
TOMBSTONE_SECONDS, RETENTION_SECONDS, MIN_LAG_SECONDS = 8, 30, 15
COMPACTION = {"cleanup.policy": "compact,delete", "retention.ms": -1, "max.compaction.lag.ms": 2000, "delete.retention.ms": TOMBSTONE_SECONDS * 1000}
TOPICS = {
    "plain": {"retention.ms": -1},
    "expiring": {"retention.ms": RETENTION_SECONDS * 1000},
    "table": {**COMPACTION, "cleanup.policy": "compact"},
    "trimmed": COMPACTION,
    "toggled": COMPACTION,
    "lagged": {**COMPACTION, "min.compaction.lag.ms": MIN_LAG_SECONDS * 1000, "max.compaction.lag.ms": MIN_LAG_SECONDS * 1000},
    "expiring-table": {**COMPACTION, "retention.ms": RETENTION_SECONDS * 1000},
    "append-time": {**COMPACTION, "message.timestamp.type": "LogAppendTime", "compression.type": "lz4"}}
PARTITIONS = [(topic, index) for topic in TOPICS for index in range(2)]
SETTINGS = {
    "memory.bytes": "1536MiB", "wal.capacity.bytes": "128MiB", "flush.interval.ms": 1500, "history.poll.interval.ms": 400,
    "history.erase.deadline.ms": DEADLINE_SECONDS * 1000, "history.index.page.extent.count": 3, "history.index.fold.extent.count": 16,
    "history.extent.bytes": 2048, "history.cleaner.map.bytes": 1024, "history.compression.enabled": "false",
    "controller.backup.interval.ms": 2000, "object.service.latency.ms": 5, "volume.create.ms": 50, "volume.attach.min.ms": 20,
    "volume.attach.max.ms": 200, "volume.api.calls.per.second": 50, **dict(entry.split("=") for entry in os.environ.get("SETTINGS", "").split())}
TOKEN_PATTERN = re.compile(rb"<token-\d+>")


def move_partition(address, topic, partition, broker_id):
    """Sends AlterPartitionReassignments version 0."""
    BrokerConnection(address, 5).call_api(45, 0, struct.pack(">BiBB", 0, 3000, 2, len(topic) + 1) + topic.encode()
                                          + struct.pack(">BiBiBBB", 2, partition, 2, broker_id, 0, 0, 0))


class Workload:
    def __init__(self, cluster):
        self.cluster, self.stopped, self.tokens = cluster, threading.Event(), itertools.count()
        self.trace = SimpleNamespace(records=[], scans=[], lookups=[], deletions=[], bucket_scans=[], errors=[], faults=[])

    def start_thread(self, function, *arguments):
        def run_function():
            try:
                function(random.Random(f"{SEED} {function.__name__} {arguments}"), *arguments)
            except Exception:
                self.trace.errors.append(traceback.format_exc())
        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def send_records(self, generator, codec, transactional):
        config = {"compression.type": codec, "linger.ms": 20, "reconnect.backoff.max.ms": 300}
        if transactional:
            config |= {"transactional.id": codec, "transaction.timeout.ms": 300_000}
        producer = self.cluster.create_producer(config)
        if transactional:
            producer.init_transactions(120)
        while not self.stopped.is_set():
            transaction = SimpleNamespace(committed=not transactional, decision_time=0, end_time=0)
            if transactional:
                producer.begin_transaction()
            partitions = generator.sample(PARTITIONS, 3)
            for _ in range(generator.choice([1, 1, 2, 3, 8, 25])):
                partition = generator.choice(partitions)
                for _ in range(generator.choice([1, 2, 5, 20])):
                    self.send_record(generator, producer, partition, transaction)
                producer.poll(0)
                time.sleep(generator.choice([0.03, 0.1, 0.3]))
            producer.flush(280)
            if transactional:
                transaction.committed, transaction.decision_time = generator.random() < 0.6, time.time()
                (producer.commit_transaction if transaction.committed else producer.abort_transaction)(200)
                transaction.end_time = time.time()

    def send_record(self, generator, producer, partition, transaction):
        now, token = time.time(), b"<token-%d>" % next(self.tokens)
        record = SimpleNamespace(
            partition=partition, token=token, transaction=transaction, send_time=now, offset=None,
            key=generator.choice([b"", b"%d" % generator.randrange(8)] + [b"%d" % (now // 4 * 4 + generator.randrange(12))] * 6),
            value=generator.choice([None, None, b"", token, token * 20]),
            timestamp=generator.choice([1, int(now * 1000) + 5000] + [int((now - generator.random() * 40) * 1000)] * 6))

        def record_delivery(error, message):
            if error:
                self.trace.errors.append(f"The send to {partition} failed: {error}")
                return
            record.offset, record.ack_time = message.offset(), time.time()
            self.trace.records.append(record)
        producer.produce(partition[0], record.value, record.key, partition[1], on_delivery=record_delivery, timestamp=record.timestamp, headers=[("t", token)])

    def select_record(self, generator):
        while not self.trace.records:
            time.sleep(0.2)
        return generator.choice(self.trace.records[-generator.choice([200, 3000, 10 ** 9]):])

    def scan_partition(self, consumer, partition, start_offset, read_committed, max_count=10 ** 9):
        scan = SimpleNamespace(partition=partition, start_offset=start_offset, read_committed=read_committed, start_time=time.time(),
                               messages=[], end_offset=None, error=None)
        consumer.assign([TopicPartition(*partition, start_offset)])
        while len(scan.messages) < max_count and (message := consumer.poll(20)) is not None:
            if message.error() and message.error().code() == KafkaError._PARTITION_EOF:
                scan.end_offset = message.offset()
                break
            if message.error():
                scan.error = message.error().str()
                break
            scan.messages.append((message.offset(), message.key(), message.value(), message.timestamp()[1], (partition, message.offset())))
        scan.end_time = time.time()
        consumer.unassign()
        self.trace.scans.append(scan)

    def create_consumer(self, read_committed, fetch_bytes):
        return self.cluster.create_consumer({"auto.offset.reset": "error", "max.partition.fetch.bytes": fetch_bytes, "check.crcs": True,
                                             "fetch.error.backoff.ms": 50, "reconnect.backoff.max.ms": 300,
                                             "isolation.level": "read_committed" if read_committed else "read_uncommitted"})

    def run_scans(self, generator, read_committed, fetch_bytes):
        consumer = self.create_consumer(read_committed, fetch_bytes)
        while not self.stopped.wait(0.05):
            record = self.select_record(generator)
            self.scan_partition(consumer, record.partition, generator.choice([-2, max(0, record.offset)]), read_committed, generator.choice([30, 5000]))

    def run_lookups(self, generator):
        while not self.stopped.wait(0.03):
            record = self.select_record(generator)
            timestamp = generator.choice([-2, -3, record.timestamp, record.timestamp + 1, int(record.send_time * 1000)])
            topic, index = record.partition
            request = struct.pack(">BibBB", 0, -1, 0, 2, len(topic) + 1) + topic.encode() + struct.pack(">BiiqBBB", 2, index, -1, timestamp, 0, 0, 0)
            for broker in self.cluster.list_brokers():
                start_time = time.time()
                try:
                    response = BrokerConnection(self.cluster.nodes[broker]["address"], 1).call_api(2, 7, request)
                except OSError:
                    continue
                error_code, result_timestamp, offset = struct.unpack_from(">hqq", response, 12 + len(topic))
                if not error_code:
                    self.trace.lookups.append(SimpleNamespace(partition=record.partition, timestamp=timestamp, start_time=start_time,
                                                              end_time=time.time(), offset=offset, result_timestamp=result_timestamp))

    def run_deletions(self, generator):
        while not self.stopped.wait(1):
            record = self.select_record(generator)
            topic, index = record.partition
            for broker in self.cluster.list_brokers():
                try:
                    connection = BrokerConnection(self.cluster.nodes[broker]["address"], 4)
                    if generator.random() < 0.07:
                        policy = generator.choice(["delete", "compact", "compact,delete"])
                        connection.call_api(44, 0, struct.pack(">ib", 1, 2) + encode_string("toggled") + struct.pack(">i", 1)
                                            + encode_string("cleanup.policy") + b"\0" + encode_string(policy) + b"\0")
                    if topic != "table" and index == 0:
                        deletion = SimpleNamespace(partition=record.partition, offset=max(0, record.offset), start_time=time.time(), end_time=float("inf"))
                        self.trace.deletions.append(deletion)
                        response = connection.call_api(21, 1, struct.pack(">i", 1) + encode_string(topic) + struct.pack(">iiqi", 1, index, deletion.offset, 3000))
                        if response.endswith(b"\0\0"):
                            deletion.end_time = time.time()
                except OSError:
                    pass

    def run_moves(self, generator):
        while not self.stopped.wait(0.5):
            partition = generator.choice(PARTITIONS + [("__transaction_state", generator.randrange(50))])
            try:
                move_partition(self.cluster.nodes[generator.choice(self.cluster.list_brokers())]["address"], *partition, generator.randrange(3))
            except OSError:
                pass

    def run_faults(self, generator):
        while not self.stopped.wait(generator.choice([1, 3, 6])):
            node = generator.choice(self.cluster.list_brokers() * 2 + list(self.cluster.nodes))
            signal_number = generator.choice([signal.SIGKILL, signal.SIGSTOP])
            print_event(signal_number.name, node)
            self.trace.faults.append((time.time(), signal_number.name, node))
            self.cluster.send_signal(node, signal_number)
            time.sleep(generator.choice([0.5, 2, 5]))
            if signal_number == signal.SIGSTOP:
                self.cluster.send_signal(node, signal.SIGCONT)
            else:
                self.cluster.run_command("restart", *node.rsplit("-", 1)).check_returncode()

    def scan_bucket(self):
        start_time, tokens = time.time(), {}
        for path in self.cluster.directory.glob("nodes/object-service-*/**/objects/**/*"):
            try:
                tokens.update(dict.fromkeys(TOKEN_PATTERN.findall(path.read_bytes()), path.name))
            except OSError:
                pass
        self.trace.bucket_scans.append((start_time, tokens))


def check_trace(trace):
    """Returns the violations by name."""
    violations, logs, removal_times = collections.defaultdict(list), collections.defaultdict(list), {}
    records_by_token = {record.token: record for record in trace.records}
    tokens_by_position = {(record.partition, record.offset): record.token for record in trace.records}
    for scan in trace.scans:
        scan.messages = [(*message[:4], tokens_by_position.get(message[4])) for message in scan.messages]
    for scan in trace.scans:
        for _, _, _, timestamp, token in scan.messages:
            if record := records_by_token.get(token):
                if record.partition[0] == "append-time":
                    record.__dict__.setdefault("append_time", timestamp)
    for record in sorted((record for record in trace.records if record.offset is not None and record.offset >= 0), key=lambda record: record.offset):
        logs[record.partition].append(record)
    for partition, log in logs.items():
        supersede_times, max_expiry_time = {}, 0
        for record in reversed(log):
            record.compaction_time = float("inf")
            if "cleanup.policy" in TOPICS[partition[0]]:
                record.compaction_time = min(supersede_times.get(record.key, float("inf")), float("inf") if record.transaction.committed else 0,
                                             record.send_time + TOMBSTONE_SECONDS if record.value is None else float("inf"))
                if partition[0] == "lagged":
                    record.compaction_time = max(record.compaction_time, record.timestamp / 1000 + MIN_LAG_SECONDS if record.transaction.committed else 0)
            if record.transaction.committed:
                supersede_times[record.key] = min(supersede_times.get(record.key, float("inf")), max(record.send_time, record.transaction.decision_time))
        for record in log:
            deletions = [deletion for deletion in trace.deletions if deletion.partition == partition and deletion.offset > record.offset]
            record.earliest_removal_time = min([deletion.start_time for deletion in deletions] + [record.compaction_time])
            if partition[0].startswith("expiring"):
                record.earliest_removal_time = min(record.earliest_removal_time, record.timestamp / 1000 + RETENTION_SECONDS)
            removal_times[record.token] = min([deletion.end_time for deletion in deletions] + [float("inf")])

    def list_records(partition, start_offset, end_offset):
        log = logs[partition]
        return log[bisect.bisect_left(log, start_offset, key=lambda record: record.offset):bisect.bisect_left(log, end_offset, key=lambda record: record.offset)]

    for scan in sorted(trace.scans, key=lambda scan: scan.start_time):
        offsets = [message[0] for message in scan.messages]
        description = (scan.partition, scan.start_offset, scan.read_committed, scan.start_time, scan.end_time)
        if offsets != sorted(set(offsets)):
            violations["W7 order"].append(description)
        for offset, key, value, timestamp, token in scan.messages:
            record = records_by_token.get(token)
            if not record or (record.partition, record.offset, record.key or b"", record.value, getattr(record, "append_time", record.timestamp)) != (
                    scan.partition, offset, key or b"", value, timestamp):
                violations["W1 content"].append((description, offset, key, value, timestamp, record))
            elif scan.read_committed and (not record.transaction.committed or record.transaction.decision_time > scan.end_time):
                violations["P9 uncommitted record"].append((description, record))
            elif removal_times[token] < scan.start_time:
                violations["H6 removed record returned"].append((description, removal_times[token], record))
        received, last_values = set(offsets), {message[1] or b"": message for message in scan.messages}
        end_offset = scan.end_offset if scan.end_offset is not None else offsets[-1] if offsets else 0
        for record in list_records(scan.partition, scan.start_offset, end_offset):
            if record.offset in received or (scan.read_committed and not record.transaction.committed):
                continue
            removal_times[record.token] = min(removal_times[record.token], scan.end_time)
            if record.earliest_removal_time > scan.end_time:
                violations["W1 missing record"].append((description, record))
            last = last_values.get(record.key)
            if (record.value is None and record.transaction.committed and last and last[0] < record.offset and last[2] is not None
                    and scan.read_committed and scan.end_time - scan.start_time < TOMBSTONE_SECONDS
                    and not any(later.key == record.key and later.transaction.committed and later.value is not None and later.send_time < scan.end_time
                                or later.key == record.key and later.transaction.committed and later.send_time < scan.end_time and later.offset >= end_offset
                                for later in list_records(scan.partition, record.offset + 1, 2 ** 62))):
                violations["H13 value without its tombstone"].append((description, record))
    for lookup in trace.lookups:
        log = logs[lookup.partition]
        required = [record for record in log if record.ack_time < lookup.start_time and record.earliest_removal_time > lookup.end_time]
        match = list_records(lookup.partition, lookup.offset, lookup.offset + 1)

        def get_timestamp(record):
            return getattr(record, "append_time", -1) if lookup.partition[0] == "append-time" else record.timestamp
        if lookup.timestamp == -2:
            wrong = [record for record in required if record.offset < lookup.offset]
            for record in list_records(lookup.partition, 0, lookup.offset):
                removal_times[record.token] = min(removal_times[record.token], lookup.end_time)
        elif lookup.timestamp == -3:
            wrong = [record for record in required if get_timestamp(record) > lookup.result_timestamp]
        else:
            wrong = [record for record in required if get_timestamp(record) >= lookup.timestamp and (lookup.offset < 0 or record.offset < lookup.offset)]
        if match and lookup.timestamp != -2 and (get_timestamp(match[0]) not in (-1, lookup.result_timestamp) or lookup.result_timestamp < lookup.timestamp
                                                 or removal_times[match[0].token] < lookup.start_time):
            wrong += match
        if wrong:
            violations["K1 lookup"].append((lookup, wrong[0]))
    for scan_time, tokens in trace.bucket_scans:
        for token, object_name in tokens.items():
            if removal_times.get(token, float("inf")) + DEADLINE_SECONDS < scan_time:
                violations["H9 not erased"].append((scan_time - removal_times[token], object_name, records_by_token[token]))
    if trace.errors:
        violations["client error"] = trace.errors
    print_event(f"removed_count={sum(removal_time < float('inf') for removal_time in removal_times.values())}",
                f"bucket_token_counts={[len(tokens) for _, tokens in trace.bucket_scans]}",
                collections.Counter(scan.error or ("end" if scan.end_offset is not None else "partial") for scan in trace.scans).most_common(4))
    return violations


def run_test():
    trace_path = Path(sys.argv[3]) / "trace.pickle"
    if not trace_path.exists():
        with Cluster(SETTINGS, broker_count=3) as cluster:
            for topic, config in TOPICS.items():
                cluster.create_topic(topic, 2, config)
            workload = Workload(cluster)
            tasks = [(workload.send_records, codec, transactional) for codec, transactional in
                     [("none", False), ("gzip", False), ("none", True), ("snappy", True), ("zstd", True), ("lz4", True)]]
            tasks += [(workload.run_scans, *arguments) for arguments in [(True, 1 << 20), (True, 3000), (False, 20_000)]]
            tasks += [(workload.run_lookups,), (workload.run_deletions,)] + ([] if IS_CONTROL else [(workload.run_moves,), (workload.run_faults,)])
            threads = [workload.start_thread(*task) for task in tasks]
            time.sleep(DURATION_SECONDS)
            workload.stopped.set()
            for thread in threads:
                thread.join(200)
            for delay_seconds in (5, DEADLINE_SECONDS + 2):
                time.sleep(delay_seconds)
                workload.scan_bucket()
                for read_committed in (True, False):
                    consumer = workload.create_consumer(read_committed, 1 << 20)
                    for partition in PARTITIONS:
                        workload.scan_partition(consumer, partition, -2, read_committed)
            verification = cluster.run_command("history", "verify", "--read-data")
            if verification.returncode:
                workload.trace.errors.append(verification.stdout + verification.stderr)
            for node in cluster.nodes:
                (trace_path.parent / f"{node}.log").write_text(cluster.read_log(node))
            trace_path.write_bytes(pickle.dumps(workload.trace))
    trace = pickle.loads(trace_path.read_bytes())
    violations = check_trace(trace)
    for name, cases in violations.items():
        print(name, len(cases), *[str(case)[:900] for case in cases[:3]], sep="\n  ")
    return bool(violations), f"{ {name: len(events) for name, events in vars(trace).items()} }"


if __name__ == "__main__":
    run_scenario(run_test)
