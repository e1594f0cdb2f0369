#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# $OLD_LAUNCHER compacts the last tombstone of one partition and the last marker of another away. After the upgrade, kafka-go
# ($KAFKA_GO_READER), kafka-python and KafkaJS wait at their ends, and must receive each later record once. --control moves nothing.
import os
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, print_event, run_scenario, send_record, wait_until

LAST_OFFSETS = {"tombstone": 10, "marker": 12}
KAFKA_PYTHON_READER = """import sys, kafka
consumer = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1], auto_offset_reset="earliest", isolation_level="read_committed")
consumer.assign([kafka.TopicPartition(sys.argv[2], 0)])
for message in consumer:
    print(message.offset, flush=True)
"""


def has_empty_end(cluster, topic):
    results = [BrokerConnection(cluster.nodes[broker]["address"]).fetch_records({topic: {0: LAST_OFFSETS[topic]}}) for broker in cluster.list_brokers()]
    return any(len(result[topic, 0][1]) == 61 for result in results)


def run_test():
    settings = {name: 2000 for name in ("flush.interval.ms", "history.poll.interval.ms", "history.index.interval.ms")}
    cluster, readers = Cluster({"broker/memory.bytes": "1536MiB"} | settings, broker_count=2), []
    launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    with cluster:
        for topic in LAST_OFFSETS:
            cluster.create_topic(topic, config={"cleanup.policy": "compact", "max.compaction.lag.ms": 1000, "delete.retention.ms": 1000})
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(60)
        for keys, value in ((range(10), "value"), ([3], None)):
            producer.begin_transaction()
            for key in keys:
                send_record(producer, "marker", str(key), value)
                send_record(cluster.create_producer(), "tombstone", str(key), value)
            producer.commit_transaction(60)
        wait_until(lambda: all(has_empty_end(cluster, topic) for topic in LAST_OFFSETS), 90, "empty last batches")
        cluster.run_command("down").check_returncode()
        cluster.launcher = launcher
        cluster.run_command(*cluster.up_arguments, timeout_seconds=150).check_returncode()
        expected = {topic: [offset for offset, _, _ in cluster.read_partition(topic)] for topic in LAST_OFFSETS}
        try:
            for topic in LAST_OFFSETS:
                for name, command in {"kafkajs": ["node", SOURCE_DIRECTORY / "../isolation/kafkajs_reader.js", cluster.bootstrap, topic, "1048576"],
                                      "kafka-python": [sys.executable, "-c", KAFKA_PYTHON_READER, cluster.bootstrap, topic],
                                      "kafka-go": [os.environ["KAFKA_GO_READER"], cluster.bootstrap, topic]}.items():
                    path = cluster.directory.parent / f"{topic}-{name}.txt"
                    readers.append((topic, path, subprocess.Popen(command, stdout=path.open("w"), stderr=path.with_suffix(".log").open("w"),
                                    env={**os.environ, "NODE_PATH": str(SOURCE_DIRECTORY / "../../.tools/node_modules")})))
            for step in range(3):
                time.sleep(12)
                for topic in LAST_OFFSETS:
                    if step and not IS_CONTROL:
                        cluster.run_command("move", topic, 0, step % 2)
                    if step == 1:
                        expected[topic].append(send_record(cluster.create_producer(), topic, "later", "later"))
            failed_names = []
            for topic, path, _ in readers:
                actual = [int(line.split()[0]) for line in path.read_text().splitlines()]
                print_event(path.stem, actual[:30])
                # kafka-go also delivers the marker at offset 10.
                if actual != sorted(set(actual)) or not set(expected[topic]) <= set(actual):
                    failed_names.append(path.stem)
            return bool(failed_names), f"{failed_names=} {expected=}"
        finally:
            for _, _, process in readers:
                process.kill()


run_scenario(run_test)
