#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A default librdkafka consumer starts at the beginning of an empty, re-created topic on $OLD_LAUNCHER. It is paused while the cluster
# restarts with LAUNCHER and the topic gets records. With --control, the cluster runs LAUNCHER from the start.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, TopicPartition, run_scenario, send_record, wait_until


def run_test():
    cluster = Cluster({"memory.bytes": "2GiB"})
    launcher = cluster.launcher
    cluster.launcher = launcher if IS_CONTROL else os.environ["OLD_LAUNCHER"]
    with cluster:
        cluster.create_topic("events")
        cluster.admin.delete_topics(["events"], operation_timeout=30)["events"].result()
        cluster.create_topic("events")
        consumer = cluster.create_consumer({"auto.offset.reset": "latest"})
        consumer.assign([TopicPartition("events", 0, -2)])
        assert consumer.poll(30).error(), "Expected the end of the empty partition"
        consumer.pause(consumer.assignment())
        cluster.run_command("down").check_returncode()
        cluster.launcher = launcher
        cluster.run_command(*cluster.up_arguments, timeout_seconds=150).check_returncode()
        producer = cluster.create_producer()
        for _ in range(20):
            send_record(producer, "events", None, b"value")
        consumer.resume(consumer.assignment())
        offsets = []

        def poll_record():
            message = consumer.poll(0.5)
            if message is not None and not message.error():
                offsets.append(message.offset())
            return message is not None and message.error() and message.offset() == 20

        wait_until(poll_record, 60, "the end of the partition", 0)
        return offsets != list(range(20)), f"The consumer received {len(offsets)} records; expected 20"


run_scenario(run_test)
