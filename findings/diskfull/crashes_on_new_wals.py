#!/usr/bin/env python3
"""Kills brokers around the first writes of new WALs, with volume faults, and requires a recovery without `WAL_CORRUPT` or a loss.

SEED and FAULT_SECONDS are optional. --control has no faults.
"""
import itertools
import os
import random
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

PARTITION_COUNT = 4


def check_crashes(cluster, is_control):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB", "wal.capacity.bytes": "64MiB", "volume.attach.min.ms": 20, "broker.warmup.max.ms": 0,
                                 "volume.attach.max.ms": 50, "volume.create.ms": 20, "flush.interval.ms": 5000})
    cluster.create_topic("events", PARTITION_COUNT)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0, "reconnect.backoff.max.ms": 300})
    acknowledged, stopped = {partition: {} for partition in range(PARTITION_COUNT)}, threading.Event()

    def record_delivery(error, message):
        if not error and message.offset() is not None:
            acknowledged[message.partition()][message.offset()] = message.value()

    def send_load():
        for index in itertools.count():
            if stopped.wait(0.01):
                return
            producer.produce("events", os.urandom(random.choice([50, 50, 9000])), partition=index % PARTITION_COUNT, on_delivery=record_delivery)
            producer.poll(0)

    (thread := threading.Thread(target=send_load, daemon=True)).start()
    deadline, round_count = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 240)), 0
    while time.monotonic() < deadline and not is_control:
        fault = generator.choice(["torn-write=0.5", "torn-write=0.2", "lost-response=0.3", "late-write=0.4", "disk-full=1", "reordered-write=1"])
        names = generator.sample(["broker-0", "broker-1"], generator.choice([1, 2])) + generator.choice([[], [], ["volume-service-0"]])
        log_line(fault, names)
        for node_id in range(2):
            cluster.run_command("fault", "volume-service", "--scope", f"broker-{node_id}", "--probability", fault, logs=False).check_returncode()
        time.sleep(generator.uniform(1, 7))
        for name in names:
            cluster.stop_node(name)
        for node_id in range(2):
            cluster.run_command("fault", "volume-service", "--scope", f"broker-{node_id}", "--probability", fault.split("=")[0] + "=0",
                                logs=False) if "volume-service-0" not in names else None
        cluster.run_command("up", "--detach", logs=False).check_returncode()
        round_count += 1
    stopped.set()
    thread.join()
    outstanding_count = producer.flush(90)
    missing_count = sum(count_missing(records, cluster.read_partition("events", partition)[0]) for partition, records in acknowledged.items())
    reports = [line for node_id in range(2) for line in cluster.search_log(f"broker-{node_id}", "(?i:corrupt)|markers are invalid")]
    cluster.run_command("status", "--check")
    return (BUG if reports or missing_count or outstanding_count else HOLDS), (
        f"round_count={round_count}, outstanding_count={outstanding_count}, reports={reports[:3]}, "
        f"missing {missing_count} of {sum(map(len, acknowledged.values()))} records")


run_reproduction(check_crashes)
