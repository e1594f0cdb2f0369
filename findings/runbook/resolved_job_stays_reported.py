#!/usr/bin/env python3
"""`status --check` keeps reporting an erasure job that failed at a corrupt object, after DeleteRecords has removed that object.

With --control, the object is restored instead, so that the job runs again.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

RECORD_COUNT = 30


def invert_byte(path, position):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 0xFF]), position)


def reproduce_stale_problem(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "history.erase.deadline.ms": 32_000})
    marker = os.urandom(32)
    for topic in ("deleted", "kept"):
        cluster.create_topic(topic)
    for topic, prefix in (("deleted", b""), ("kept", marker)):
        cluster.send_records(topic, [prefix + os.urandom(300_000) for _ in range(RECORD_COUNT)])
    objects_directory = cluster.get_node_directory("object-service-0") / "data" / "objects"
    [path] = wait_until(lambda: [path for path in objects_directory.iterdir() if path.stat().st_size > 18e6], 60)
    invert_byte(path, position := path.read_bytes().index(marker))
    admin = cluster.create_admin()
    admin.delete_topics(["deleted"])["deleted"].result(30)
    if not wait_until(lambda: "ERASURE" in cluster.run_command("history", "jobs", logs=False).stdout, 120, 3):
        return UNKNOWN, "No erasure job was reported."
    if is_control:
        invert_byte(path, position)
    else:
        admin.delete_records([TopicPartition("kept", 0, RECORD_COUNT)])[TopicPartition("kept", 0)].result(30)
        if not wait_until(lambda: not path.exists(), 60):
            return UNKNOWN, "The object was not deleted."
    time.sleep(60)
    if cluster.run_command("history", "verify", "--read-data").returncode:
        return UNKNOWN, "The bucket is still damaged."
    result = cluster.run_command("status", "--check")
    return (BUG if "ERASURE" in result.stdout else UNKNOWN if result.returncode else HOLDS), (
        f"60 s after the damage has ended, `status --check` exits with {result.returncode}.")


run_reproduction(reproduce_stale_problem)
