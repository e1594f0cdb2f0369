#!/usr/bin/env python3
"""A restore enlarges the quorum from three to five beside running brokers, which never reach controllers 3 and 4.

Decisions stop once one of those leads. --control restarts the brokers after the restore.
"""
import os
import re
import shutil
import signal
import subprocess
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "record"))
from sandbox import Cluster, run_reproduction, wait_until

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

PARTITION_COUNT = 6


def check_takeover(launcher, port, directory, is_control):
    def run_tool(*arguments, logs=True):
        result = subprocess.run([cluster.launcher, *map(str, arguments), "--config", cluster.config_file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if logs:
            print("$ tidelog", *arguments, f"-> exit code {result.returncode}\n{result.stdout}")
        return result

    def list_writable_partitions(timeout_seconds):
        producer, partitions = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), []
        for partition in range(PARTITION_COUNT):
            producer.produce("orders", b"order", partition=partition, on_delivery=lambda error, message: error or partitions.append(message.partition()))
        producer.flush(timeout_seconds)
        return sorted(partitions)

    def restart_node(node):
        cluster.send_signal(node, signal.SIGTERM)
        cluster.processes[node].wait(150)
        cluster.start_nodes([node])

    cluster = Cluster(launcher, port, directory, {"memory.bytes": "1536MiB"}, controller_count=5)
    five_member_settings = cluster.config_file.read_text()
    cluster.config_file.write_text(re.sub(r"(controller\.addresses=[^,]+,[^,]+,[^,]+).*", r"\1", five_member_settings))
    cluster.start_nodes([node for node in cluster.nodes if node not in cluster.controllers[3:]])
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic("orders", PARTITION_COUNT)])["orders"].result(30)
    assert len(list_writable_partitions(30)) == PARTITION_COUNT

    for node in cluster.controllers[:3]:
        cluster.kill_node(node)
        shutil.rmtree(directory / "data" / node)
    cluster.config_file.write_text(five_member_settings)
    run_tool("quorum", "restore", "--into", directory / "data/controller-0").check_returncode()
    cluster.start_nodes(cluster.controllers)
    run_tool("quorum", "status", "--wait").check_returncode()
    for node in cluster.brokers if is_control else []:
        restart_node(node)
    wait_until(lambda: run_tool("status", "--check", logs=False).returncode == 0, 60, "status --check")
    print("status --check passes after the restore")

    for _ in range(12):
        if (leader := cluster.find_leader()) in cluster.controllers[3:]:
            break
        restart_node(leader)
        run_tool("quorum", "status", "--wait", logs=False).check_returncode()
    else:
        raise RuntimeError("No added controller was elected")
    time.sleep(15)
    run_tool("quorum", "status")
    cluster.kill_node("broker-0")
    partitions = list_writable_partitions(60)
    run_tool("status", "--check")
    return len(partitions) < PARTITION_COUNT, f"With {leader} as the leader, {len(partitions)} of {PARTITION_COUNT} partitions were writable within 60 s of a broker's kill"


run_reproduction(check_takeover)
