#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J27: each move of a coordinator restarts the session timeout of a member that has died. The control has no moves.
import subprocess
import time

from confluent_kafka import Consumer
from limits_support import *

SESSION_TIMEOUT_SECONDS = 15
MEMBER_PROGRAM = """
import os, confluent_kafka
consumer = confluent_kafka.Consumer({config})
consumer.subscribe([{topic!r}])
while not consumer.assignment():
    consumer.poll(0.1)
os._exit(0)
"""


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    move_coordinator(cluster, "readers", GROUP, 0)
    config = create_client_config(cluster, {"group.id": "readers", "session.timeout.ms": SESSION_TIMEOUT_SECONDS * 1000})
    subprocess.run([sys.executable, "-c", MEMBER_PROGRAM.format(config=config, topic=TOPIC)], check=True, timeout=60)
    consumer = Consumer(config)
    consumer.subscribe([TOPIC])
    deadline = time.monotonic() + 3 * SESSION_TIMEOUT_SECONDS
    move_count = 0
    while not consumer.assignment() and time.monotonic() < deadline:
        consumer.poll(4)
        if not is_control:
            move_count += 1
            move_coordinator(cluster, "readers", GROUP, move_count % 3)
    partition_count = len(consumer.assignment())
    return partition_count == 0, f"Within three session timeouts and move_count={move_count}, the new member got partition_count={partition_count}"


run_reproduction(reproduce_bug)
