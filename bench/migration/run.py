"""Migrates a Kafka cluster under load, with a broker killed on each side, and checks every record.

Usage, with a Python that has confluent-kafka: run.py KAFKA_LIB_DIRECTORY WORK_DIRECTORY [BASE_PORT [TOPIC_COUNT]]

It starts three Kafka brokers and three Tidelog brokers. Java and librdkafka applications move to Tidelog, roll
back, and move again before the promotion. Each consumer must get every acknowledged record once, at its offset.
With TEST_CLASS_PATH, it also compares Tidelog with Kafka's segment files:

    mvn -pl system-tests -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath.txt
    export TEST_CLASS_PATH=system-tests/target/test-classes:$(<system-tests/target/classpath.txt)
"""

import json
import os
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from confluent_kafka import ConsumerGroupTopicPartitions, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
CLASS_PATH = f"{sys.argv[1]}/*"
DIRECTORY = Path(sys.argv[2]).resolve()
BASE_PORT = int(sys.argv[3]) if len(sys.argv) > 3 else 19000
TOPICS = [f"topic-{index}" for index in range(int(sys.argv[4]) if len(sys.argv) > 4 else 1500)]
COMPACTED_TOPICS = TOPICS[1::15]
TRANSACTIONAL_TOPICS = TOPICS[2::30]
IDLE_GROUPS = {f"group-{index}": TOPICS[index * 3:index * 3 + 3] for index in range(len(TOPICS) // 3)}
KAFKA = ",".join(f"127.0.0.1:{BASE_PORT + node_id}" for node_id in (1, 2, 3))
TIDELOG = f"127.0.0.1:{BASE_PORT + 10}"
START_TIME = time.monotonic()


def print_step(text):
    print(f"{time.monotonic() - START_TIME:5.0f} s  {text}", flush=True)


def wait_until(description, condition, timeout_seconds=180):
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        assert time.monotonic() < deadline, f"Timed out waiting until {description}"
        time.sleep(1)


def run_tidelog(*arguments, exit_code=0):
    result = subprocess.run(
        [SCRIPT_DIRECTORY.parents[1] / "tidelog", *arguments, "--dir", DIRECTORY / "tidelog"],
        capture_output=True, text=True)
    if arguments[0] == "link" and "--json" not in arguments:
        print_step(f"{' '.join(arguments[:2])}: {(result.stderr + result.stdout).strip()}")
    assert result.returncode == exit_code, result
    return result.stdout


def get_status():
    return json.loads(run_tidelog("link", "status", "kafka", "--json"))


def start_kafka_node(node_id):
    """Node 0 is the controller."""
    config_file = DIRECTORY / f"kafka-{node_id}.properties"
    java = ["java", "-Xmx2g", "-cp", CLASS_PATH]
    if not config_file.exists():
        config_file.write_text(f"""
            node.id={node_id}
            process.roles={'broker' if node_id else 'controller'}
            listeners={'PLAINTEXT' if node_id else 'CONTROLLER'}://127.0.0.1:{BASE_PORT + node_id}
            controller.quorum.voters=0@127.0.0.1:{BASE_PORT}
            controller.listener.names=CONTROLLER
            log.dirs={DIRECTORY}/kafka-{node_id}
            min.insync.replicas=2
            log.index.size.max.bytes=65536
            log.cleaner.backoff.ms=1000
            """)
        subprocess.run(
            [*java, "kafka.tools.StorageTool", "format", "-t", "bWlncmF0aW9uLXNvdXJjZQ", "-c", config_file],
            check=True, capture_output=True)
    with open(DIRECTORY / f"kafka-{node_id}.log", "a") as log:
        return subprocess.Popen([*java, "kafka.Kafka", config_file], stdout=log, stderr=log)


class Application:
    """A client that is restarted with another address to move it."""

    def __init__(self, library, mode, topics):
        self.name = f"{library}-{mode}"
        self.command = (["java", "-Xmx1g", "-cp", CLASS_PATH, SCRIPT_DIRECTORY / "JavaClient.java"]
                        if library == "java" else [sys.executable, SCRIPT_DIRECTORY / "librdkafka_client.py"]) + [mode]
        self.topics_file = DIRECTORY / f"{self.name}.topics"
        self.topics_file.write_text("\n".join(topics))
        self.output_files = []
        self.process = None

    def move_to(self, bootstrap):
        self.stop_process()
        run_name = f"{self.name}-{len(self.output_files)}"
        output_file = DIRECTORY / f"{run_name}.out"
        self.output_files.append(output_file)
        with open(DIRECTORY / f"{run_name}.log", "w") as log:
            self.process = subprocess.Popen(
                [*self.command, bootstrap, run_name, self.topics_file, output_file], stdin=subprocess.PIPE, stderr=log)
        wait_until(f"{run_name} has a record", lambda: output_file.exists() and output_file.stat().st_size)
        print_step(f"{self.name} uses {'Kafka' if bootstrap == KAFKA else 'Tidelog'}")

    def stop_process(self):
        if self.process:
            self.process.stdin.close()
            assert self.process.wait(180) == 0, f"{self.name} has failed"
            self.process = None

    def read_lines(self):
        return [line.split() for file in self.output_files for line in file.read_text().splitlines()]


def create_source_data():
    admin = AdminClient({"bootstrap.servers": KAFKA, "log_level": 2})
    wait_until("Kafka has three brokers", lambda: len(admin.list_topics(timeout=60).brokers) == 3)
    compaction = {"cleanup.policy": "compact", "segment.ms": "30000", "min.cleanable.dirty.ratio": "0.01"}
    for start in range(0, len(TOPICS), 100):
        topics = [NewTopic(name, 2, 3, config=compaction if name in COMPACTED_TOPICS else {})
                  for name in TOPICS[start:start + 100]]
        for future in admin.create_topics(topics, operation_timeout=60, request_timeout=90).values():
            future.result()
    # Compaction removes all but the last of these, which leaves gaps.
    producer = Producer({"bootstrap.servers": KAFKA, "enable.idempotence": True, "log_level": 2})
    for name in COMPACTED_TOPICS:
        for _ in range(20):
            producer.produce(name, "replaced", "replaced", 0)
    assert producer.flush(180) == 0
    for group, names in IDLE_GROUPS.items():
        positions = ConsumerGroupTopicPartitions(group, [TopicPartition(name, 0, 0, group) for name in names])
        wait_until(f"{group} has committed", lambda: not any(
            position.error for position in admin.alter_consumer_group_offsets([positions])[group].result().topic_partitions))


def check_idle_groups():
    admin = AdminClient({"bootstrap.servers": TIDELOG})
    for group, names in IDLE_GROUPS.items():
        result = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result()
        actual = sorted((position.topic, position.offset, position.metadata) for position in result.topic_partitions)
        assert actual == sorted((name, 0, group) for name in names), (group, actual)
    print_step(f"{len(IDLE_GROUPS)} idle groups have their positions")


def check_records(producers, consumers):
    produced = [line for producer in producers for line in producer.read_lines()]
    print_step(f"Produced: {dict(Counter(line[0] for line in produced))}")
    expected = Counter(tuple(line[1:5]) for line in produced if line[0] == "acknowledged")
    is_exact = all(line[0] != "failed" for line in produced)
    deadline = time.monotonic() + 120
    for consumer in consumers:
        def count_consumed():
            return Counter(tuple(line[1:5]) for line in consumer.read_lines() if line[4:5] != ["replaced"])
        while expected - count_consumed() and time.monotonic() < deadline:
            time.sleep(3)
        consumer.stop_process()
        missing, extra = expected - count_consumed(), count_consumed() - expected
        print_step(f"{consumer.name}: {missing.total()} missing {list(missing)[:3]}, "
                   f"{extra.total()} repeated or unexpected {list(extra)[:3]}")
        is_exact &= not missing and not extra
    assert is_exact, "A record has failed, is missing or is repeated"


def run_migration(kafka_nodes, producers, transactions, consumers):
    create_source_data()
    for application in [*producers, transactions, *consumers]:
        application.move_to(KAFKA)
    run_tidelog("link", "create", "kafka", "--source", KAFKA)
    for application in [producers[0], consumers[1], consumers[2], producers[1], consumers[0]]:
        application.move_to(TIDELOG)

    kafka_nodes[2].kill()
    # The broker with the lowest id also manages the link.
    brokers = json.loads(run_tidelog("status", "--json"))["nodes"]
    os.kill(next(node["pid"] for node in brokers if (node["role"], node["id"]) == ("broker", 0)), signal.SIGKILL)
    print_step("Killed a broker on each side")
    time.sleep(20)
    kafka_nodes[2] = start_kafka_node(2)
    run_tidelog("up", "--detach")

    for consumer in consumers:
        consumer.stop_process()
    run_tidelog("link", "rollback", "kafka")
    for application in [*consumers, *producers]:
        application.move_to(KAFKA)
    run_tidelog("link", "promote", "kafka", exit_code=1)

    # One consumer stays on the source until after the promotion.
    for application in [*producers, consumers[0], consumers[2]]:
        application.move_to(TIDELOG)
    transactions.stop_process()
    time.sleep(15)
    start_time_ms = time.time() * 1000
    run_tidelog("link", "promote", "kafka")
    end_time_ms = time.time() * 1000
    for application in [transactions, consumers[1]]:
        application.move_to(TIDELOG)
    time.sleep(5)
    for producer in [*producers, transactions]:
        producer.stop_process()
    for producer in producers:
        latencies_ms = [int(line[6]) - int(line[5]) for line in producer.read_lines()
                        if start_time_ms <= int(line[5]) <= end_time_ms]
        print_step(f"{producer.name}: the longest write during the promotion took {max(latencies_ms)} ms")
    status = get_status()
    print_step({key: value for key, value in status.items() if key != "topics"})
    assert (status["state"], status["alerts"], len(status["topics"])) == ("PROMOTED", [], len(TOPICS))
    check_idle_groups()
    check_records([*producers, transactions], consumers)
    if "TEST_CLASS_PATH" in os.environ:
        subprocess.run(
            ["java", "-cp", os.environ["TEST_CLASS_PATH"], "io.tidelog.system.upgrade.SegmentComparison", KAFKA, TIDELOG,
             DIRECTORY / "kafka-1"], check=True)


def main():
    DIRECTORY.mkdir(parents=True)
    kafka_nodes = [start_kafka_node(node_id) for node_id in range(4)]
    producers = [Application(library, "produce", TOPICS) for library in ("java", "librdkafka")]
    transactions = Application("java", "transact", TRANSACTIONAL_TOPICS)
    consumers = [Application("java", "consume", TOPICS), Application("librdkafka", "consume", TOPICS),
                 Application("java", "seek", TOPICS)]
    try:
        run_tidelog("up", "--detach", "--port", str(BASE_PORT + 10), "--set", "memory.bytes=3GiB",
                    "--set", "wal.capacity.bytes=1GiB")
        run_migration(kafka_nodes, producers, transactions, consumers)
    finally:
        for process in kafka_nodes + [application.process for application in [*producers, transactions, *consumers]]:
            if process:
                process.kill()
        run_tidelog("down")


main()
