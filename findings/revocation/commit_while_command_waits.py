#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A network partition separates a coordinator's broker and its volume service from all other nodes. A producer commits while `abandon-wal`
# of another WAL waits. The transaction must be atomic, or the command must list it. With --control, the volume service stays reachable.
import re
import subprocess
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "record"), str(FINDINGS_DIRECTORY / "outages")]
from sandbox import Cluster, run_reproduction, wait_until
import loss_support


def reproduce(launcher, port, directory, control):
    settings = {"flush.interval.ms": 600_000, "balancer.enabled": "false", "memory.bytes": "1536MiB", "wal.replicas": 1}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1, volume_service_count=3).start_nodes()
    clients = loss_support.Cluster(launcher, port, directory)
    clients.bootstrap = cluster.bootstrap
    producer = loss_support.create_producer(clients, "writer")
    wals = {int(broker_id): (wal_epoch, volume_id) for wal_epoch, volume_id, broker_id
            in re.findall(r"WAL (\d+) is OPEN, on volume (\S+) .* broker (\d)\.", cluster.run_tidelog("inspect-wal"))}
    services = {broker_id: "volume-service-" + volume_id.split("-")[1] for broker_id, (_, volume_id) in wals.items()}
    print(f"{services=}")
    assert len(set(services.values())) == 3, "Two WALs share a volume service"
    lost_id, _, isolated_id = sorted(services, key=services.get)  # The mirror is on the first two services.
    for topic in loss_support.TOPICS:
        clients.create_topic(topic)
    cluster.run_tidelog("move", "payments", 0, lost_id)
    for topic, partition in (("orders", 0), ("__transaction_state", loss_support.get_coordinator_partition("writer"))):
        cluster.run_tidelog("move", topic, partition, isolated_id)
    producer.begin_transaction()
    for topic in loss_support.TOPICS:
        loss_support.send_value(producer, topic, "value")
    wal_epoch, volume_id = wals[lost_id]
    for node in (services[lost_id], f"broker-{lost_id}"):
        cluster.kill_node(node)
    for suffix in (".state", ".data"):
        (directory / "data" / services[lost_id] / "volumes" / (volume_id + suffix)).unlink()
    cluster.start_nodes([services[lost_id]])
    time.sleep(10)
    isolated_nodes = [f"broker-{isolated_id}"] + ([] if control else [services[isolated_id]])
    other_nodes = [node for node in cluster.nodes if node not in (f"broker-{isolated_id}", services[isolated_id])]
    end_cut = cluster.filter_packets(isolated_nodes, other_nodes, True)
    output_file = directory / "abandon-wal.log"
    command = subprocess.Popen([cluster.launcher, "abandon-wal", wal_epoch, "--confirm", "--config", cluster.config_file],
                               stdout=output_file.open("w"), stderr=subprocess.STDOUT)
    wait_until(lambda: "Waiting: WALs" in output_file.read_text() or command.poll() is not None, 90, "the command's wait or exit")
    time.sleep(5)
    result = loss_support.commit_transaction(producer)
    end_cut()
    assert command.wait(120) == 0, output_file.read_text()
    print(output_file.read_text())
    listed = "the transaction of producer" in output_file.read_text()
    values = loss_support.read_topics(clients)
    return values["orders"] != values["payments"] and not listed, f"{result=} {values=} {listed=}"


run_reproduction(reproduce)
