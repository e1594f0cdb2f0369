#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# $OLD_LAUNCHER stores an offset with a retention time. After the upgrade, its topic is re-created while a transaction has a pending
# offset for the same key, and that transaction aborts. With --control, it aborts before the deletion.
import os
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, TopicPartition, encode_string, run_scenario


def run_test():
    cluster = Cluster({"memory.bytes": "2GiB"})
    launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]

    def fetch_offset():
        return cluster.create_consumer().committed([TopicPartition("events", 0)], 30)[0].offset

    with cluster:
        cluster.create_topic("events")
        assert fetch_offset() < 0
        BrokerConnection(cluster.bootstrap).call_api(8, 2, encode_string("reader") + struct.pack(">ihqi", -1, 0, 86_400_000, 1)
                                                     + encode_string("events") + struct.pack(">iiqh", 1, 0, 1000, 0))
        cluster.run_command("down").check_returncode()
        cluster.launcher = launcher
        cluster.run_command(*cluster.up_arguments, timeout_seconds=150).check_returncode()
        assert fetch_offset() == 1000
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(30)
        producer.begin_transaction()
        producer.send_offsets_to_transaction([TopicPartition("events", 0, 1001)], cluster.create_consumer().consumer_group_metadata(), 30)
        if IS_CONTROL:
            producer.abort_transaction(30)
        time.sleep(1)
        cluster.admin.delete_topics(["events"], operation_timeout=30)["events"].result()
        cluster.create_topic("events")
        time.sleep(1)
        if not IS_CONTROL:
            producer.abort_transaction(30)
        time.sleep(5)
        offset = fetch_offset()
        return offset >= 0, f"The re-created topic has the committed {offset=}; expected none"


run_scenario(run_test)
