#!/usr/bin/env python3
"""After the documented upgrade from 0.1.0, each move of a coordinator restarts a failed member's session timeout, as in J27.

--control also runs `finish-upgrade`, which those steps omit.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

SESSION_TIMEOUT_SECONDS = 15
GROUP_ID = "g"
MEMBER_PROGRAM = """
import os, confluent_kafka
consumer = confluent_kafka.Consumer({config})
consumer.subscribe(["orders"])
while not consumer.assignment():
    consumer.poll(0.1)
os._exit(0)
"""


def check_session_timeout(cluster, is_control):
    new_launcher = cluster.launcher
    cluster.launcher = str(Path(new_launcher).resolve().parent / ".tools/release-0.1.0/tidelog")
    cluster.start_cluster(2, 1)
    cluster.create_topic("orders")
    cluster.run_command("down", logs=False).check_returncode()
    cluster.launcher = new_launcher
    cluster.run_command("up", "--detach", "--set=broker/memory.bytes=1536MiB", logs=False).check_returncode()
    if is_control:
        cluster.run_command("finish-upgrade").check_returncode()
    config = {"bootstrap.servers": cluster.bootstrap, "group.id": GROUP_ID, "session.timeout.ms": SESSION_TIMEOUT_SECONDS * 1000, "log_level": 0}
    subprocess.run([sys.executable, "-c", MEMBER_PROGRAM.format(config=config)], check=True, timeout=60)
    consumer = Consumer(config)
    consumer.subscribe(["orders"])
    partitions = consumer.list_topics("__consumer_offsets", 30).topics["__consumer_offsets"].partitions
    partition_index = ord(GROUP_ID) % len(partitions)
    broker_id, move_count, start_time = partitions[partition_index].leader, 0, time.monotonic()
    while not consumer.assignment() and time.monotonic() < start_time + 4 * SESSION_TIMEOUT_SECONDS:
        consumer.poll(4)
        broker_id, move_count = 1 - broker_id, move_count + 1
        cluster.run_command("move", "__consumer_offsets", partition_index, broker_id, logs=False).check_returncode()
    partition_count, elapsed_seconds = len(consumer.assignment()), round(time.monotonic() - start_time)
    exit_code = cluster.run_command("status", "--check").returncode
    return HOLDS if partition_count else BUG, f"The new member has {partition_count=} after {elapsed_seconds=} and {move_count=}. status --check has {exit_code=}"


run_reproduction(check_session_timeout)
