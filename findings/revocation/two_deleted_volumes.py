#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two WALs that own transaction coordinators lose their volumes. Consecutive `abandon-wal` commands must succeed, the open transaction
# must be atomic, and its repetition must commit. The controller restarts before each command, except with --control.
import re
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "record"), str(FINDINGS_DIRECTORY / "outages")]
from sandbox import Cluster, run_reproduction
import loss_support


def reproduce(launcher, port, directory, control):
    settings = {"flush.interval.ms": 600_000, "balancer.enabled": "false", "memory.bytes": "1536MiB"}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1, volume_service_count=3).start_nodes()
    clients = loss_support.Cluster(launcher, port, directory)
    clients.bootstrap = cluster.bootstrap
    producer = loss_support.create_producer(clients, "writer")
    wals = {int(broker_id): (wal_epoch, volume_id) for wal_epoch, volume_id, broker_id
            in re.findall(r"WAL (\d+) is OPEN, on volume (\S+) .* broker (\d)\.", cluster.run_tidelog("inspect-wal"))}
    services = {broker_id: "volume-service-" + volume_id.split("-")[1] for broker_id, (_, volume_id) in wals.items()}
    print(f"{services=}")
    assert len(set(services.values())) == 3, "Two WALs share a volume service"
    lost_id, surviving_id, other_lost_id = sorted(services, key=services.get)  # The mirror is on the first two services.
    for topic in loss_support.TOPICS:
        clients.create_topic(topic)
    cluster.run_tidelog("move", "payments", 0, lost_id)
    for topic, partition in (("orders", 0), ("__transaction_state", loss_support.get_coordinator_partition("writer"))):
        cluster.run_tidelog("move", topic, partition, surviving_id)
    for distance, broker_id in enumerate((lost_id, other_lost_id), 1):
        cluster.run_tidelog("move", "__transaction_state", (loss_support.get_coordinator_partition("writer") + distance) % 50, broker_id)
    producer.begin_transaction()
    for topic in loss_support.TOPICS:
        loss_support.send_value(producer, topic, "value")
    lost_ids = (lost_id, other_lost_id)
    for node in [services[broker_id] for broker_id in lost_ids] + [f"broker-{broker_id}" for broker_id in lost_ids]:
        cluster.kill_node(node)
    for broker_id in lost_ids:
        for suffix in (".state", ".data"):
            (directory / "data" / services[broker_id] / "volumes" / (wals[broker_id][1] + suffix)).unlink()
    cluster.start_nodes([services[broker_id] for broker_id in lost_ids])
    time.sleep(10)
    for broker_id in lost_ids:
        if not control:
            cluster.kill_node("controller-0")
            cluster.start_nodes(["controller-0"])
        print("\n".join(cluster.run_tidelog("abandon-wal", wals[broker_id][0], "--confirm", "--timeout", 45).splitlines()[-2:]))
    result = loss_support.commit_transaction(producer)
    producer.begin_transaction()
    for topic in loss_support.TOPICS:
        loss_support.send_value(producer, topic, "repeated")
    repeated_result = loss_support.commit_transaction(producer)
    values = loss_support.read_topics(clients)
    return any(topic_values != [b"repeated"] for topic_values in values.values()), f"{result=} {repeated_result=} {values=}"


run_reproduction(reproduce)
