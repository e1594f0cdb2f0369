#!/usr/bin/env python3
"""`status --check` reports a key compaction that failed at a corrupt extent although DeleteRecords has removed it, if the partition has a later record.

The topic has the default max.compaction.lag.ms, so that record makes no pass due. --control produces no later record.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry
from support import *

RECORD_COUNT = 100


def reproduce_stale_problem(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "history.poll.interval.ms": 1000,
                                 "history.index.interval.ms": 5000})
    cluster.create_topic("table", config={"cleanup.policy": "compact,delete", "min.compaction.lag.ms": "3600000"})
    marker, producer = os.urandom(32), Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "linger.ms": 500})
    for index in range(RECORD_COUNT):
        producer.produce("table", (b"" if index else marker) + os.urandom(60_000), f"key-{index % 2}")
    producer.flush(30)
    time.sleep(12)
    objects_directory = cluster.get_node_directory("object-service-0") / "data" / "objects"
    for path in wait_until(lambda: [path for path in objects_directory.iterdir() if marker in path.read_bytes()], 30):
        position = path.read_bytes().index(marker)
        with open(path, "r+b") as file:
            os.pwrite(file.fileno(), bytes([marker[0] ^ 0xFF]), position)
    admin = cluster.create_admin()
    entries = [ConfigEntry("min.compaction.lag.ms", "0", incremental_operation=AlterConfigOpType.SET)]
    for future in admin.incremental_alter_configs([ConfigResource("topic", "table", incremental_configs=entries)]).values():
        future.result(30)
    if not wait_until(lambda: "KEY_COMPACTION" in cluster.run_command("history", "jobs", logs=False).stdout, 200, 4):
        return UNKNOWN, "No key compaction was reported."
    log_line("The job is reported.")
    admin.delete_records([TopicPartition("table", 0, RECORD_COUNT)])[TopicPartition("table", 0)].result(30)
    if not wait_until(lambda: cluster.run_command("status", "--check", logs=False).returncode == 0, 60, 4):
        return UNKNOWN, "`status --check` did not pass after DeleteRecords."
    log_line("`status --check` passes after DeleteRecords.")
    if not is_control:
        producer.produce("table", "value", "key-0")
        producer.flush(30)
    time.sleep(40)
    if cluster.run_command("history", "verify", "--read-data").returncode:
        return UNKNOWN, "The bucket is still damaged."
    result = cluster.run_command("status", "--check")
    return (BUG if "KEY_COMPACTION" in result.stdout else UNKNOWN if result.returncode else HOLDS), (
        f"40 s after `status --check` passed, it exits with {result.returncode}, and the bucket is intact.")


run_reproduction(reproduce_stale_problem)
