#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A group's offset in a re-created topic is committed with leader epoch 0, the zero value of Go libraries. A default Java
# consumer then joins. With --control, the topic has no predecessor. With PEER_BOOTSTRAP, the script runs against that cluster.
import os
import re
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SOURCE_DIRECTORY / "../history"), str(SOURCE_DIRECTORY / "../record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, AdminClient, Cluster, NewTopic, Producer, run_scenario, send_record


def check_group(config):
    admin = AdminClient(config)
    if not IS_CONTROL:
        admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
        admin.delete_topics(["events"], operation_timeout=30)["events"].result()
    admin.create_topics([NewTopic("events", 1, 1, config={"min.insync.replicas": "1"})])["events"].result()
    time.sleep(2)
    producer = Producer(config)
    for _ in range(100):
        send_record(producer, "events", None, b"value")
    os.environ["KAFKA_CLASSPATH"] = run_command(SOURCE_DIRECTORY / "../kafka-peer/kafka-peer", "classpath").strip()
    result = subprocess.run(create_java_command(SOURCE_DIRECTORY / "EpochZeroCommit.java", config["bootstrap.servers"]),
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120, check=True)
    print(*re.findall("Truncation detected.*", result.stdout))
    record_count = int(re.search(r"record_count=(\d+)", result.stdout)[1])
    return record_count != 90, f"The group received {record_count=} after its committed offset; expected 90"


def run_test():
    if "PEER_BOOTSTRAP" in os.environ:
        return check_group({"bootstrap.servers": os.environ["PEER_BOOTSTRAP"]})
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        return check_group(cluster.get_client_config())


run_scenario(run_test)
