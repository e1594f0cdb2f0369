#!/usr/bin/env python3
"""A volume service is replaced with an empty disk under load, while every broker and the object store keep running.

SERVICE_COUNT (1), BROKER_COUNT (2) and OUTAGE_SECONDS (5) are optional. --control keeps the disk.
"""
import os
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

PARTITION_COUNT = 4


def check_replacement(cluster, is_control):
    cluster.start_cluster(int(os.environ.get("BROKER_COUNT", 2)), 1, {"broker/memory.bytes": "1536MiB"},
                          ["--volume-services", os.environ.get("SERVICE_COUNT", 1)])
    cluster.create_topic("events", PARTITION_COUNT)
    acknowledged, stopped = [{} for _ in range(PARTITION_COUNT)], threading.Event()

    def record_delivery(error, message):
        if not error:
            acknowledged[message.partition()].setdefault(message.offset(), message.value())

    def send_load():
        producer, sequence = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0}), 0
        while not stopped.wait(0.005):
            sequence += 1
            producer.produce("events", b"record-%d" % sequence, partition=sequence % PARTITION_COUNT, on_delivery=record_delivery)
            producer.poll(0)
        producer.flush(5)

    thread = threading.Thread(target=send_load, daemon=True)
    thread.start()
    time.sleep(5)
    cluster.run_command("inspect-wal")
    cluster.stop_node("volume-service-0")
    if not is_control:
        cluster.clear_data_directory("volume-service-0")
    time.sleep(int(os.environ.get("OUTAGE_SECONDS", 5)))
    cluster.run_command("restart", "volume-service", 0)
    time.sleep(12)
    if cluster.run_command("quorum", "status").returncode:
        cluster.run_command("quorum", "open-gate", "--confirm", "--force")
    time.sleep(15)
    wait_until(lambda: "Every WAL" in cluster.run_command("abandon-wal", logs=False).stdout, 25)
    cluster.run_command("abandon-wal")
    cluster.run_command("status", "--check")
    stopped.set()
    thread.join()
    missing_counts = [count_missing(records, cluster.read_partition("events", partition, 5)[0]) for partition, records in enumerate(acknowledged)]
    return (BUG if any(missing_counts) else HOLDS), f"missing_counts={missing_counts} of {list(map(len, acknowledged))}"


run_reproduction(check_replacement)
