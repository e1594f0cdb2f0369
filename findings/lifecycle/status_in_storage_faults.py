#!/usr/bin/env python3
"""Compares `status --check` with probes of writes, decisions, uploads and cold reads during lasting faults of the storage.

FAULTS is a comma-separated list of SERVICE:FAULT[:SCOPE], each of which lasts FAULT_SECONDS. --control sets each probability to 0.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

FAULT_SECONDS, PARTITION_COUNT = int(os.environ.get("FAULT_SECONDS", 60)), 4
FAULTS = os.environ.get("FAULTS", "volume:disk_full,volume:disk_full:broker-0,object:late-put,object:stalled-body,object:corrupt-body,object:corrupt-put").split(",")


def check_status(cluster, is_control):
    def count_writable_partitions():
        return sum(len(cluster.send_records("orders", [b"order"], partition, 6)) for partition in range(PARTITION_COUNT))

    def set_fault(fault, probability):
        service, name, *scope = fault.split(":")
        cluster.run_command("fault", f"{service}-service", *(["--scope", *scope] if scope else []), "--probability", f"{name}={probability}", logs=False).check_returncode()

    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000})
    cluster.create_topic("orders", PARTITION_COUNT)
    for index in range(len(FAULTS)):
        cluster.create_topic(f"history-{index}")
        cluster.send_records(f"history-{index}", [b"x" * 1000] * 400)
    time.sleep(5)
    cluster.run_command("down", logs=False)
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    unreported_faults = {}
    for index, fault in enumerate(FAULTS):
        assert wait_until(lambda: cluster.run_command("status", "--check", logs=False).returncode == 0, 120), cluster.get_status()["problems"]
        set_fault(fault, 0 if is_control else 1)
        deadline = time.monotonic() + FAULT_SECONDS
        is_readable = cluster.read_partition(f"history-{index}", 0, 15)[1]
        while time.monotonic() < deadline:
            writable_count = count_writable_partitions()
            time.sleep(1)
        admin = cluster.create_admin()
        is_deciding = not admin.create_topics([NewTopic(f"probe-{index}", 1)], operation_timeout=8, request_timeout=10)[f"probe-{index}"].exception()
        time.sleep(5)
        status = cluster.get_status()
        results = {"writes": writable_count == PARTITION_COUNT, "decisions": is_deciding, "reads": is_readable,
                   "uploads": not any(node.get("unuploadedBytes") for node in status["nodes"])}
        log_line(fault, results, [problem["kind"] for problem in status["problems"]])
        if not status["problems"] and not all(results.values()):
            unreported_faults[fault] = results
        set_fault(fault, 0)
    return (BUG if unreported_faults else HOLDS), f"unreported_faults={unreported_faults}"


run_reproduction(check_status)
