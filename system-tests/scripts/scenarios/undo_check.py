#!/usr/bin/env python3
"""Usage: undo_check.py LAUNCHER PORT DIRECTORY [--random] [--control]. Checks `tidelog undelete`; --control omits the faults."""
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition, ConsumerGroupTopicPartitions
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic, OffsetSpec

sys.dont_write_bytecode = True
SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY.parent))
from sandbox import Cluster, enter_sandbox, wait_until, create_java_command

enter_sandbox()
CONTROL, GRACE_SECONDS, PARTITIONS = "--control" in sys.argv, int(os.environ.get("GRACE", 200)), range(3)
cluster = Cluster(sys.argv[1], int(sys.argv[2]), sys.argv[3], {
    "wal.capacity.bytes": "128MiB", "cache.hot.bytes": "4MiB", "flush.interval.ms": 15000 if "--random" in sys.argv else 3000, "controller.snapshot.interval.entries": 64,
    "controller.backup.interval.ms": 3000, "history.poll.interval.ms": 700, "history.compaction.interval.ms": 5000, "history.index.interval.ms": 4000,
    "history.index.fold.extent.count": 16, "history.index.page.extent.count": 4, "history.delete.delay.ms": 1000, "history.orphan.scan.interval.ms": 15000,
    "history.erase.deadline.ms": 4000 * GRACE_SECONDS, "volume.create.ms": 50, "volume.attach.min.ms": 20, "volume.attach.max.ms": 200,
    "volume.api.calls.per.second": 50, "object.service.latency.ms": 10, "auto.create.topics.enable": "false", "volume.service.zones": "a,b,c",
    "undelete.grace.ms": GRACE_SECONDS * 1000}, volume_service_count=3).start_nodes()
BASE = {"bootstrap.servers": cluster.bootstrap, "log_level": 2}
expected, failures, sequence = {}, [], iter(range(10 ** 9))


def log_message(*words):
    print(time.strftime("%T"), *words, flush=True)


def check_equal(name, actual, expected_value):
    if actual != expected_value:
        failures.append(name)
        log_message("VIOLATION", name, "actual:", str(actual)[:400], "expected:", str(expected_value)[:400])


def call_admin(call):
    for attempt in range(30):
        admin = AdminClient(BASE)
        try:
            return {key: future.result(30) for key, future in call(admin).items()}
        except (KafkaException, TimeoutError) as error:
            if attempt == 29 or re.search("ALREADY_EXISTS|OUT_OF_RANGE", str(error)):
                raise
            time.sleep(1)


def run_undelete(*arguments):
    result = subprocess.run([cluster.launcher, "undelete", *arguments, "--config", cluster.config_file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    log_message("undelete", *arguments, "->", result.returncode, result.stdout.strip())
    return result


def create_topic(topic, **config):
    call_admin(lambda admin: admin.create_topics([NewTopic(topic, 3, config={key.replace("_", "."): value for key, value in config.items()})]))
    expected[topic] = {index: {} for index in PARTITIONS}


def send_records(topic, count, producer=None, visible=True, age_seconds=0):
    producer, records = producer or Producer({**BASE, "enable.idempotence": True}), expected[topic]

    def record_delivery(error, message):
        if error:
            log_message("send failed", topic, error)
        elif visible:
            records[message.partition()][message.offset()] = message.value()
    for _ in range(count):
        number = next(sequence)
        producer.produce(topic, f"{topic}:{number}|".encode() * 20, str(number), number % 3, on_delivery=record_delivery, timestamp=int((time.time() - age_seconds) * 1000))
    check_equal(f"flush {topic}", producer.flush(90), 0)


def get_offsets(topic, spec):
    results = call_admin(lambda admin: admin.list_offsets({TopicPartition(topic, index): spec for index in PARTITIONS}))
    return [result.offset for _, result in sorted(results.items(), key=lambda entry: entry[0].partition)]


def get_positions(group):
    result = call_admin(lambda admin: admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)]))[group]
    return sorted((entry.topic, entry.partition, entry.offset) for entry in result.topic_partitions)


def commit_positions(group, topic, offset):
    call_admin(lambda admin: admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group, [TopicPartition(topic, index, offset) for index in PARTITIONS])]))


def verify_topic(stage, topic, start_offset=0):
    consumer = Consumer({**BASE, "group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True, "auto.offset.reset": "error"})
    check_equal(f"{stage}: start offsets of {topic}", get_offsets(topic, OffsetSpec.earliest()), [start_offset] * 3)
    consumer.assign([TopicPartition(topic, index, -2) for index in PARTITIONS])
    actual, ended, deadline = {index: [] for index in PARTITIONS}, set(), time.time() + 40
    while len(ended) < 3 and time.time() < deadline:
        for message in consumer.consume(5000, 0.1):
            if not message.error():
                actual[message.partition()].append((message.offset(), message.value()))
            elif message.error().name() == "_PARTITION_EOF":
                ended.add(message.partition())
            else:
                log_message("consumer error", topic, message.error())
    consumer.close()
    for index in PARTITIONS:
        records = sorted(entry for entry in expected[topic][index].items() if entry[0] >= start_offset)
        check_equal(f"{stage}: records of {topic}-{index}", (len(actual[index]), actual[index] == records), (len(records), True))
    log_message(stage, "verified", topic, sum(map(len, actual.values())))


def list_topics():
    admin = AdminClient(BASE)
    return {topic for topic in admin.list_topics(timeout=60).topics if not topic.startswith("__")}


def restart_nodes(nodes, empty=()):
    if CONTROL:
        return
    log_message("killing", nodes, "empty", empty)
    for node in nodes:
        cluster.send_signal(node, signal.SIGKILL)
    for node in nodes:
        cluster.kill_node(node)
    for node in empty:
        shutil.rmtree(cluster.directory / "data" / node)
    cluster.start_nodes(nodes)


def set_retention(topic, name, value):
    call_admin(lambda admin: admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[
        ConfigEntry(name, str(value), incremental_operation=AlterConfigOpType.SET)])]))


def delete_records(topic, offset):
    call_admin(lambda admin: admin.delete_records([TopicPartition(topic, index, offset) for index in PARTITIONS]))


def run_share_consumer(group, topic, limit):
    output = subprocess.run(create_java_command(SCRIPT_DIRECTORY / "ShareReader.java", cluster.bootstrap, group, topic, limit), capture_output=True, text=True, timeout=120)
    return {tuple(map(int, line.split())) for line in output.stdout.splitlines()}


def run_scenario():
    topics = [f"{kind}-{fate}" for kind in ("topic", "records", "retention") for fate in ("undo", "final")] + ["reused", "purged", "txn", "nested", "bytes"]
    for topic in topics + ["background"]:
        create_topic(topic)
    for topic in topics:
        send_records(topic, 3000, age_seconds=7200)
        commit_positions("group-" + topic, topic, 700)
    transactional = Producer({**BASE, "transactional.id": "txn", "transaction.timeout.ms": 20000})
    transactional.init_transactions(60)
    for commits in (True, False, True, False, True):
        transactional.begin_transaction()
        send_records("txn", 30, transactional, commits)
        (transactional.commit_transaction if commits else transactional.abort_transaction)(60)
    shared = run_share_consumer("share", "topic-undo", 1000)
    log_message("share group accepted", len(shared))
    stopping = threading.Event()

    def send_background():
        producer = Producer({**BASE, "enable.idempotence": True})
        while not stopping.wait(0.1):
            send_records("background", 30, producer)
    background = threading.Thread(target=send_background, daemon=True)
    background.start()
    for topic in topics:
        send_records(topic, 300)
    # One transaction commits after its topic's deletion, and another aborts.
    aborting = Producer({**BASE, "transactional.id": "aborting"})
    aborting.init_transactions(60)
    for producer in (transactional, aborting):
        producer.begin_transaction()
        send_records("txn", 30, producer, producer is transactional)
    deletion_time = time.time()
    for topic in ("records-undo", "records-final", "nested", "purged"):
        delete_records(topic, 1050)
    for topic in ("retention-undo", "retention-final"):
        set_retention(topic, "retention.ms", 3_600_000)
    set_retention("bytes", "retention.bytes", 1)
    call_admin(lambda admin: admin.delete_topics(["topic-undo", "topic-final", "reused", "txn", "nested"]))
    transactional.commit_transaction(60)
    aborting.abort_transaction(60)
    del expected["reused"]
    create_topic("reused")
    send_records("reused", 90)
    check_equal("positions of a reused name", get_positions("group-reused"), [])
    commit_positions("group-reused", "reused", 5)
    restart_nodes([cluster.find_leader(), "broker-0"])
    wait_until(lambda: all(min(get_offsets(topic, OffsetSpec.earliest())) > 0 for topic in ("retention-undo", "retention-final", "bytes")), 60, "retention")
    retention_time = time.time()
    check_equal("purge", run_undelete("purged", "--purge").returncode, 0)
    restart_nodes(cluster.nodes, ["controller-1", "volume-service-2"])
    check_equal("deleted topics", list_topics() & {"topic-undo", "topic-final", "txn", "nested"}, set())
    check_equal("positions of a deleted topic", get_positions("group-topic-undo"), [])
    for topic, offset in {"records-undo": 1050, "retention-undo": 1000, "reused": 0, "purged": 1050}.items():
        verify_topic("deleted", topic, offset)
    time.sleep(max(0, deletion_time + GRACE_SECONDS / 2 - time.time()))
    listing = run_undelete().stdout
    check_equal("undo after a purge", run_undelete("purged").returncode, 1)
    check_equal("undo into a used name", run_undelete("reused").returncode, 1)
    if not CONTROL:
        cluster.send_signal("broker-1", signal.SIGSTOP)
        threading.Timer(5, lambda: cluster.send_signal("broker-1", signal.SIGCONT)).start()
    for arguments in (["topic-undo"], ["records-undo", "--id", re.search(r"records-undo +(\d+)", listing)[1]], ["retention-undo"], ["bytes"], ["txn"], ["nested"]):
        check_equal(f"undelete {arguments}", run_undelete(*arguments).returncode, 0)
    log_message("seconds since the deletions:", time.time() - deletion_time)
    restart_nodes([cluster.find_leader(), "broker-2"])

    def verify_restored(stage):
        for topic in ("topic-undo", "records-undo", "retention-undo", "bytes", "txn", "reused"):
            verify_topic(stage, topic)
        for topic in ("nested", "purged", "records-final"):
            verify_topic(stage, topic, 1050)
        verify_topic(stage, "retention-final", 1000)
        for topic in ("topic-undo", "records-undo", "retention-undo", "txn", "nested"):
            check_equal(f"{stage}: positions of {topic}", get_positions("group-" + topic), [(topic, index, 700) for index in PARTITIONS])
        log_message("positions of group-reused:", get_positions("group-reused"))
        check_equal(f"{stage}: topic-final", "topic-final" in list_topics(), False)
    verify_restored("restored")
    remaining = run_share_consumer("share", "topic-undo", 10 ** 6)
    check_equal("share records: repeated, total", (len(shared & remaining), len(shared | remaining)), (0, 3300))
    for topic in ("topic-undo", "records-undo", "txn"):
        send_records(topic, 30)
    time.sleep(max(0, retention_time + GRACE_SECONDS + 25 - time.time()))
    restart_nodes(cluster.nodes)
    wait_until(lambda: "Nothing can" in run_undelete().stdout or time.sleep(8), 90)
    for topic in ("topic-final", "records-final", "retention-final"):
        check_equal(f"undelete {topic} after the grace period", run_undelete(topic).returncode, 1)
    time.sleep(20)
    verify_restored("final")
    create_topic("topic-final")
    verify_topic("final", "topic-final")
    check_equal("positions after the grace period", get_positions("group-topic-final"), [])
    stopping.set()
    background.join()
    verify_topic("final", "background")
    log_message(cluster.run_tidelog("history", "verify", "--read-data"))
    log_message(cluster.run_tidelog("status", check=False))


def run_random_scenario():
    """Deletes and restores records that may not be uploaded, while nodes fail."""
    deadline, counts = time.time() + 170, []

    def cycle_topic(topic):
        while time.time() < deadline:
            send_records(topic, 300)
            position = len(expected[topic][0]) - 7
            commit_positions(topic, topic, position)
            if random.random() < 0.5:
                delete_records(topic, len(expected[topic][0]) - random.choice([0, 50]))
            else:
                try:
                    admin = AdminClient(BASE)
                    admin.delete_topics([topic], operation_timeout=60, request_timeout=70)[topic].result()
                except KafkaException as error:
                    log_message("deletion", topic, error)
                    time.sleep(10)
            time.sleep(random.choice([0, 2, 8]))
            for _ in range(10):
                result = run_undelete(topic)
                if result.returncode == 0 or "has no deletion" in result.stdout:
                    break
            wait_until(lambda: topic in list_topics(), 30)
            time.sleep(2)
            verify_topic("cycle", topic)
            check_equal(f"positions of {topic}", get_positions(topic), [(topic, index, position) for index in PARTITIONS])
            counts.append(topic)
    topics = [f"cycle-{index}" for index in range(4)]
    for topic in topics:
        create_topic(topic)
    threads = [threading.Thread(target=cycle_topic, args=[topic]) for topic in topics]
    for thread in threads:
        thread.start()
    while time.time() < deadline:
        time.sleep(3)
        nodes = [random.choice(cluster.brokers)] + random.sample([cluster.find_leader(), "object-service-0", random.choice(cluster.volume_services)], random.randint(0, 2))
        restart_nodes(nodes)
    for thread in threads:
        thread.join()
    restart_nodes(cluster.nodes)
    for topic in topics:
        verify_topic("final", topic)
    log_message("cycles:", len(counts), cluster.run_tidelog("history", "verify", "--read-data"))


try:
    run_random_scenario() if "--random" in sys.argv else run_scenario()
    log_message("FAILED" if failures else "PASSED", failures)
except Exception:
    failures.append("exception")
    sys.excepthook(*sys.exc_info())
for node in cluster.nodes:
    cluster.kill_node(node)
shutil.rmtree(cluster.directory / "data")
os._exit(bool(failures))
