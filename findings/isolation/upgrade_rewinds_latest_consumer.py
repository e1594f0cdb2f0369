#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A default librdkafka consumer starts at the end of a re-created topic on $OLD_LAUNCHER, during a transaction. The cluster
# restarts with LAUNCHER. With --control, the cluster runs LAUNCHER from the start.
import os
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
from support import IS_CONTROL, Cluster, TopicPartition, run_scenario, send_record, wait_until


def run_test():
    cluster = Cluster({"memory.bytes": "2GiB"})
    launcher = cluster.launcher
    cluster.launcher = launcher if IS_CONTROL else os.environ["OLD_LAUNCHER"]
    with cluster:
        cluster.create_topic("events")
        cluster.admin.delete_topics(["events"], operation_timeout=30)["events"].result()
        cluster.create_topic("events")
        producer = cluster.create_producer()
        for _ in range(50):
            send_record(producer, "events", None, b"earlier")
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(60)
        producer.begin_transaction()
        send_record(producer, "events", None, b"later")
        consumer = cluster.create_consumer({"auto.offset.reset": "latest"})
        consumer.assign([TopicPartition("events", 0)])
        assert consumer.poll(30).offset() == 50, "Expected the partition's end at offset=50"
        cluster.run_command("down").check_returncode()
        cluster.launcher = launcher
        cluster.run_command(*cluster.up_arguments, timeout_seconds=150).check_returncode()
        time.sleep(10)
        producer.commit_transaction(60)
        offsets = []

        def poll_record():
            message = consumer.poll(0.5)
            if message is not None and not message.error():
                offsets.append(message.offset())
            return message is not None and message.error() and message.offset() == 52

        wait_until(poll_record, 40, "the end of the partition", 0)
        return offsets != [50], f"The consumer received {len(offsets)} records from offsets={offsets[:1]}; expected only offset 50"


run_scenario(run_test)
