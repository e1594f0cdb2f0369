#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# digests-5: a restore grows one controller to three, and the brokers keep running. The first controller is then killed.
# DescribeQuorum must name the leader. --control kills an added controller instead.
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, run_command, run_reproduction

PARTITION_COUNT = 6
KAFKA_PEER = Path(__file__).resolve().parent / "../kafka-peer/kafka-peer"


def check_description(launcher, port, directory, is_control):
    def list_writable_partitions(timeout_seconds):
        producer, partitions = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), []
        for partition in range(PARTITION_COUNT):
            producer.produce("orders", b"order", partition=partition, on_delivery=lambda error, message: error or partitions.append(message.partition()))
        producer.flush(timeout_seconds)
        return partitions

    def restore_quorum(nodes):
        for node in cluster.controllers[:1]:
            cluster.kill_node(node)
            shutil.rmtree(directory / "data" / node, ignore_errors=True)
        addresses = ",".join(f"{cluster.addresses[node]}:{port + 1}" for node in nodes)
        cluster.config_file.write_text(re.sub(r"controller\.addresses=.*", f"controller.addresses={addresses}", cluster.config_file.read_text()))
        cluster.run_tidelog("quorum", "restore", "--into", directory / "data/controller-0")
        cluster.start_nodes(nodes)
        cluster.run_tidelog("quorum", "status", "--wait")
        time.sleep(10)
        print(cluster.run_tidelog("status", "--check"))
        print(run_command(KAFKA_PEER, "tool", "MetadataQuorumCommand", "--bootstrap-server", cluster.bootstrap, "describe", "--status", check=False))

    cluster = Cluster(launcher, port, directory, {"memory.bytes": "1536MiB"}, broker_count=1)
    first_list = f"controller.addresses={cluster.addresses['controller-0']}:{port + 1}"
    cluster.config_file.write_text(re.sub(r"controller\.addresses=.*", first_list, cluster.config_file.read_text()))
    cluster.start_nodes([node for node in cluster.nodes if node not in cluster.controllers[1:]])
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic("orders", PARTITION_COUNT)])["orders"].result(30)
    assert len(list_writable_partitions(30)) == PARTITION_COUNT
    restore_quorum(cluster.controllers)
    cluster.kill_node("controller-2" if is_control else "controller-0")
    time.sleep(5)
    admin.create_topics([NewTopic("payments", 1)])["payments"].result(30)
    output = subprocess.run([KAFKA_PEER, "tool", "MetadataQuorumCommand", "--bootstrap-server", cluster.bootstrap, "describe", "--status"],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=120).stdout
    return "LeaderId" not in output, f"CreateTopics succeeded, and DescribeQuorum returned {output[:250]!r}"


run_reproduction(check_description)
