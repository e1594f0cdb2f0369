#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The WAL of a Kafka Streams application's output is abandoned during its transaction. Its input and all coordinators are on the other broker.
# The application must repeat the transaction. --control loses nothing.
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "outages"))
from loss_support import *

SCRIPT_DIRECTORY = Path(__file__).resolve().parent


def check_application(cluster, is_control):
    def start_application():
        with open(log_path, "a") as log_file:
            cluster.extra_processes.append(subprocess.Popen(command, stdout=log_file, stderr=log_file))

    def read_output():
        return list(cluster.read_partition("payments", timeout_seconds=3)[0].values())

    cluster.start_cluster(2, 1, SETTINGS)
    for topic in TOPICS:
        cluster.create_topic(topic)
    place_topics(cluster)
    create_producer(cluster, "setup")
    create_consumer(cluster, "setup", "earliest").committed([TopicPartition("orders", 0)], 30)
    plan_path, log_path = cluster.root_directory / "moves.json", cluster.root_directory / "application.log"
    plan_path.write_text(json.dumps({"version": 1, "partitions": [
        {"topic": topic, "partition": index, "replicas": [0]} for topic in ("__consumer_offsets", "__transaction_state") for index in range(50)]}))
    run_program([SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "tool", "reassign.ReassignPartitionsCommand", "--bootstrap-server", cluster.bootstrap,
                 "--reassignment-json-file", plan_path, "--execute"]).check_returncode()
    command = create_java_command(cluster, "CopyingStream", cluster.root_directory / "state")
    for pattern in ("apache/kafka/kafka-streams/4.4.0/*.jar", "rocksdb/rocksdbjni/10*/*.jar"):
        command[4] += f":{next((Path.home() / '.m2/repository/org').glob(pattern))}"
    command[5] = str(SCRIPT_DIRECTORY / "CopyingStream.java")
    cluster.send_records("orders", [b"order"])
    start_application()
    assert wait_until(lambda: "COPIED" in log_path.read_text(), 40), log_path.read_text()
    time.sleep(2)
    if not is_control:
        cluster.run_command("abandon-wal", destroy_wal(cluster, 1), "--confirm").check_returncode()
    wait_until(lambda: "FATAL" in log_path.read_text() or read_output(), 150)
    errors = re.findall("FATAL.*", log_path.read_text())
    if errors:
        cluster.extra_processes[-1].wait(60)
        start_application()
    values = wait_until(read_output, 150)
    return (BUG if errors or values != [b"order"] else HOLDS), f"{errors=}; after any restart, {values=}"


run_reproduction(check_application)
