#!/usr/bin/env python3
"""`status --check` passes although a consumer has reached a corrupt extent that is still unreadable.

TRIGGER selects the case:
  second-extent   Consumers reach two corrupt extents of one partition, and only the first is restored (the default).
  delete-records  DeleteRecords ends within the corrupt extent. This passes, because the failed trim is reported.
  timestamp       A consumer's lookup of its start time reaches the extent.
With --control, one consumer fetches from the corrupt extent and nothing else happens.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

RECORD_COUNT = 10


def create_consumer(cluster):
    return Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "reader", "enable.auto.commit": False, "log_level": 0})


def is_readable(cluster, offset):
    consumer = create_consumer(cluster)
    consumer.assign([TopicPartition("events", 0, offset)])
    messages = consumer.consume(1, 6)
    consumer.close()
    time.sleep(4)  # Lets the last Fetch end.
    return any(not message.error() for message in messages)


def invert_byte(path, position):
    with open(path, "r+b") as file:
        value = os.pread(file.fileno(), 1, position)[0]
        os.pwrite(file.fileno(), bytes([value ^ 0xFF]), position)


def reproduce_missing_problem(cluster, is_control):
    trigger = "none" if is_control else os.environ.get("TRIGGER", "second-extent")
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 3000})
    cluster.create_topic("events")
    objects_directory, paths = cluster.get_node_directory("object-service-0") / "data" / "objects", []
    for _ in range(2):
        value, send_time_ms = os.urandom(40_000), int(time.time() * 1000)
        cluster.send_records("events", [value] + [os.urandom(40_000) for _ in range(RECORD_COUNT - 1)])
        paths += wait_until(lambda: [path for path in objects_directory.iterdir() if value in path.read_bytes()], 30)
    cluster.run_command("down", logs=False)
    for path in paths[0 if trigger == "second-extent" else 1:]:
        invert_byte(path, 1000)
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    offset = RECORD_COUNT
    if trigger == "timestamp":
        try:
            create_consumer(cluster).offsets_for_times([TopicPartition("events", 0, send_time_ms)], 15)
            return UNKNOWN, "The lookup succeeded."
        except KafkaException as error:
            log_line("The lookup failed:", error)
    elif (trigger == "second-extent" and is_readable(cluster, 0)) or is_readable(cluster, offset):
        return UNKNOWN, "A corrupt extent was readable."
    if trigger == "second-extent":
        invert_byte(paths[0], 1000)
    if trigger == "delete-records":
        admin, offset = cluster.create_admin(), offset + 1
        for future in admin.delete_records([TopicPartition("events", 0, offset)]).values():
            future.result(30)
    time.sleep(12)
    result = cluster.run_command("status", "--check")
    if is_readable(cluster, offset):
        return UNKNOWN, f"offset={offset} is readable."
    return (HOLDS if result.returncode else BUG), (
        f"offset={offset} is unreadable, and `status --check` exited with {result.returncode}.")


run_reproduction(reproduce_missing_problem)
