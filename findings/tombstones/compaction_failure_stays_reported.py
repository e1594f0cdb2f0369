#!/usr/bin/env python3
"""`status --check` keeps reporting a key compaction that failed at a corrupt extent, after DeleteRecords has removed that extent.

With --control, the object is restored instead, so that the job runs again.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry
from support import *

RECORD_COUNT = 10


def invert_byte(path, position):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, position)[0] ^ 0xFF]), position)


def reproduce_stale_problem(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "history.poll.interval.ms": 1000,
                                 "history.index.interval.ms": 5000})
    cluster.create_topic("table", config={"cleanup.policy": "compact,delete", "min.compaction.lag.ms": "3600000"})
    marker, producer = os.urandom(32), Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "linger.ms": 500})
    for index in range(RECORD_COUNT):
        producer.produce("table", marker + os.urandom(60_000), f"key-{index % 2}")
    producer.flush(30)
    objects_directory = cluster.get_node_directory("object-service-0") / "data" / "objects"
    [path] = wait_until(lambda: [path for path in objects_directory.iterdir() if marker in path.read_bytes()], 30)
    invert_byte(path, position := path.read_bytes().index(marker))
    admin = cluster.create_admin()
    entries = [ConfigEntry(key, "1000", incremental_operation=AlterConfigOpType.SET) for key in ("min.compaction.lag.ms", "max.compaction.lag.ms")]
    for future in admin.incremental_alter_configs([ConfigResource("topic", "table", incremental_configs=entries)]).values():
        future.result(30)
    if not wait_until(lambda: "KEY_COMPACTION" in cluster.run_command("history", "jobs", logs=False).stdout, 200, 4):
        return UNKNOWN, "No key compaction was reported."
    log_line("The job is reported.")
    if is_control:
        invert_byte(path, position)
    else:
        admin.delete_records([TopicPartition("table", 0, RECORD_COUNT)])[TopicPartition("table", 0)].result(30)
    time.sleep(80)
    if cluster.run_command("history", "verify", "--read-data").returncode:
        return UNKNOWN, "The bucket is still damaged."
    result = cluster.run_command("status", "--check")
    if result.returncode:
        cluster.run_command("history", "jobs", "--retry")
        time.sleep(5)
        cluster.run_command("history", "jobs")
    return (BUG if "KEY_COMPACTION" in result.stdout else UNKNOWN if result.returncode else HOLDS), (
        f"80 s after the damage has ended, `status --check` exits with {result.returncode}.")


run_reproduction(reproduce_stale_problem)
