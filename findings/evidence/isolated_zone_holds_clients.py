#!/usr/bin/env python3
"""Broker 1 and a follower controller are cut off from all other nodes and the volumes. Java clients still reach every broker.

All settings are defaults. --control also cuts the broker off from that controller.
"""
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record"))
from sandbox import Cluster, create_java_command, run_reproduction, wait_until

CLIENT_COUNT = 40


def measure_stalls(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory).start_nodes()
    results_file = directory / "results.txt"
    subprocess.Popen(create_java_command(Path(__file__).with_name("SinglePartitionClients.java"), cluster.bootstrap, CLIENT_COUNT // 2),
                     stdout=open(results_file, "w"), stderr=open(directory / "clients.log", "w"))

    def read_first_success_times(since_time):
        rows = [line.split(" ", 2) for line in results_file.read_text().splitlines()]
        return {row[0]: float(row[1]) for row in reversed(rows) if row[2:] == ["ok"] and float(row[1]) > since_time}

    wait_until(lambda: len(read_first_success_times(0)) == CLIENT_COUNT, 60, "all clients")
    time.sleep(3)
    follower = next(node for node in cluster.controllers if node != cluster.find_leader())
    isolated_nodes = ["broker-1"] if control else ["broker-1", follower]
    cluster.filter_packets(isolated_nodes, [node for node in cluster.nodes if node not in isolated_nodes], True)
    fault_time = time.monotonic()
    wait_until(lambda: len(read_first_success_times(fault_time + 3)) == CLIENT_COUNT, 90)
    times = read_first_success_times(fault_time + 3)
    assert times, "No client resumed, so the takeover may have failed"
    for kind in ("producer", "consumer"):
        print(f"{kind}: resume_seconds={sorted(round(value - fault_time) for name, value in times.items() if name.startswith(kind))}")
    late_count = CLIENT_COUNT - sum(value - fault_time < 30 for value in times.values())
    return late_count > 0, f"Of {CLIENT_COUNT} clients, {late_count} had not resumed after 30 s, and {CLIENT_COUNT - len(times)} after 90 s"


run_reproduction(measure_stalls)
