#!/usr/bin/env python3
"""Runs `inspect-wal --verify` on every WAL beside load, moves, deletions and kills, and requires that no failure repeats.

--control has only the load.
"""
import itertools
import os
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def check_inspections(cluster, is_control):
    cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB", "wal.capacity.bytes": "64MiB", "flush.interval.ms": 10_000})
    cluster.create_topic("events", 4)
    stopped, failures, inspection_count = threading.Event(), [], 0

    def send_load():
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        for index in itertools.count():
            if stopped.wait(0.03):
                return
            producer.produce("events", os.urandom(40_000), partition=index % 4)
            producer.poll(0)

    threading.Thread(target=send_load, daemon=True).start()
    for index, action in enumerate(["none"] * 6 if is_control else ["none", "trim", "move", "delete", "move", "stall-move", "kill", "none"]):
        admin = cluster.create_admin()
        if action == "trim":
            for future in admin.delete_records([TopicPartition("events", partition, -1) for partition in range(4)]).values():
                future.result(30)
        elif action == "delete":
            cluster.create_topic("temporary", 2)
            cluster.send_records("temporary", [b"value"] * 10)
            admin.delete_topics(["temporary"])["temporary"].result(30)
        if action in ("stall-move", "kill"):
            cluster.send_signal("object-service-0", signal.SIGSTOP)
        if "move" in action:
            for partition in range(4):
                cluster.run_command("move", "events", partition, (index // 2 + partition) % 2, logs=False).check_returncode()
        elif action == "kill":
            cluster.stop_node("broker-0")
            time.sleep(4)
        for wal_epoch in re.findall(r"WAL (\d+) is", cluster.run_command("inspect-wal", logs=False).stdout):
            inspection_count += 1
            results = (cluster.run_command("inspect-wal", wal_epoch, "--verify", logs=False) for _ in range(2))
            outputs = [result.stdout for result in itertools.takewhile(lambda result: result.returncode, results)]
            log_line(action, wal_epoch, outputs)
            if len(outputs) == 2 and "does not exist" not in outputs[1]:
                failures.append(outputs[1])
        cluster.send_signal("object-service-0", signal.SIGCONT)
        cluster.run_command("up", "--detach", logs=False).check_returncode()
    stopped.set()
    return (BUG if failures else HOLDS), f"{inspection_count=}, {failures=}"


run_reproduction(check_inspections)
