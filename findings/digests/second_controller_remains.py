#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# digests-4: only the machine of controller 1 remains of three. A restore continues with it as controller 0, and a second restore adds two
# new machines. The brokers keep running. With --control, the machine of controller 0 remains.
import re
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, run_command, run_reproduction

PARTITION_COUNT = 6
KAFKA_PEER = Path(__file__).resolve().parent / "../kafka-peer/kafka-peer"


def check_takeover(launcher, port, directory, is_control):
    def list_writable_partitions(timeout_seconds):
        producer, partitions = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), []
        for partition in range(PARTITION_COUNT):
            producer.produce("orders", b"order", partition=partition, on_delivery=lambda error, message: error or partitions.append(message.partition()))
        producer.flush(timeout_seconds)
        return partitions

    def set_address(node, address):
        cluster.kill_node(node)
        cluster.addresses[node] = address
        run_command("ip", "-n", node, "address", "flush", "dev", "eth0")
        run_command("ip", "-n", node, "address", "add", f"{address}/24", "dev", "eth0")
        for host in cluster.nodes + cluster.client_hosts:
            run_command("ip", "-n", host, "neighbour", "flush", "all")

    def restore_quorum(nodes):
        for node in cluster.controllers:
            cluster.kill_node(node)
            shutil.rmtree(directory / "data" / node, ignore_errors=True)
        addresses = ",".join(f"{cluster.addresses[node]}:{port + 1}" for node in nodes)
        cluster.config_file.write_text(re.sub(r"controller\.addresses=.*", f"controller.addresses={addresses}", cluster.config_file.read_text()))
        cluster.run_tidelog("quorum", "restore", "--into", directory / "data/controller-0")
        cluster.start_nodes(nodes)
        cluster.run_tidelog("quorum", "status", "--wait")
        time.sleep(10)
        print(cluster.run_tidelog("status", "--check", check=False))
        print(run_command(KAFKA_PEER, "tool", "MetadataQuorumCommand", "--bootstrap-server", cluster.bootstrap, "describe", "--status", check=False))

    cluster = Cluster(launcher, port, directory, {"memory.bytes": "1536MiB"}, broker_count=2).start_nodes()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic("orders", PARTITION_COUNT)])["orders"].result(30)
    assert len(list_writable_partitions(30)) == PARTITION_COUNT
    if not is_control:
        remaining_address = cluster.addresses["controller-1"]
        set_address("controller-1", "10.77.0.100")
        set_address("controller-0", remaining_address)
    restore_quorum(cluster.controllers[:1])
    for index, node in enumerate(cluster.controllers[1:]):
        set_address(node, f"10.77.0.{100 + index}")
    restore_quorum(cluster.controllers)
    for _ in range(6):
        if (leader := cluster.find_leader()) != "controller-0":
            break
        cluster.send_signal(leader, signal.SIGTERM)
        cluster.processes[leader].wait(150)
        cluster.start_nodes([leader])
        cluster.run_tidelog("quorum", "status", "--wait")
    else:
        raise RuntimeError("No added controller was elected")
    time.sleep(15)
    print(cluster.run_tidelog("status", check=False))
    cluster.kill_node("broker-0")
    partitions = list_writable_partitions(60)
    print(cluster.run_tidelog("status", check=False), (directory / "broker-1.log").read_text()[-800:])
    return len(partitions) < PARTITION_COUNT, f"With {leader} as the leader, {len(partitions)} of {PARTITION_COUNT} partitions were writable within 60 s of a broker's kill"


run_reproduction(check_takeover)
