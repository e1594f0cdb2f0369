#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A topic is deleted whose name has the same 16-bit hash as "events". A group's offset 10 in the first topic "events" is then committed
# with leader epoch 0, and a default Java consumer joins. With --control, the deleted topic's name has another hash.
import os
import re
import sys
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from sandbox import create_java_command, run_command
from support import IS_CONTROL, Cluster, run_scenario, send_record


def run_test():
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        deleted_topic = "evenuU" if IS_CONTROL else "evenuT"
        cluster.create_topic(deleted_topic)
        cluster.admin.delete_topics([deleted_topic], operation_timeout=30)[deleted_topic].result()
        cluster.create_topic("events")
        producer = cluster.create_producer()
        for _ in range(100):
            send_record(producer, "events", None, b"value")
        os.environ["KAFKA_CLASSPATH"] = run_command(FINDINGS_DIRECTORY / "kafka-peer/kafka-peer", "classpath").strip()
        output = run_command(*create_java_command(FINDINGS_DIRECTORY / "ledger/EpochZeroCommit.java", cluster.get_client_config()["bootstrap.servers"]))
        record_count = int(re.search(r"record_count=(\d+)", output)[1])
        return record_count != 90, f"The group received {record_count=} after its committed offset; expected 90"


run_scenario(run_test)
