#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The broker of a transaction's coordinator loses the controller just before `abandon-wal`. A commit after that command has returned must fail.
# --control omits the cut.
import re
import sys
import time
from pathlib import Path

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / "record")]
from sandbox import Cluster, run_reproduction
import loss_support


def reproduce(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, {"flush.interval.ms": 600_000, "balancer.enabled": "false"}, controller_count=1).start_nodes()
    clients = loss_support.Cluster(launcher, port, directory)
    clients.bootstrap = cluster.bootstrap
    producer = loss_support.create_producer(clients, "writer")
    for broker_id, topic in enumerate(loss_support.TOPICS):
        clients.create_topic(topic)
        cluster.run_tidelog("move", topic, 0, broker_id)
    cluster.run_tidelog("move", "__transaction_state", loss_support.get_coordinator_partition("writer"), 0)
    producer.begin_transaction()
    for topic in loss_support.TOPICS:
        loss_support.send_value(producer, topic, "value")
    wal_epoch, volume_id = re.search(r"WAL (\d+) is OPEN, on volume (\S+) .* broker 1\.", cluster.run_tidelog("inspect-wal")).groups()
    for node in ("volume-service-0", "broker-1"):
        cluster.kill_node(node)
    for suffix in (".state", ".data"):
        (directory / "data/volume-service-0/volumes" / (volume_id + suffix)).unlink()
    cluster.start_nodes(["volume-service-0"])
    time.sleep(10)
    for topic, partition in (("orders", 0), ("__transaction_state", loss_support.get_coordinator_partition("writer"))):
        cluster.run_tidelog("move", topic, partition, 0)
    end_cut = cluster.filter_packets([] if control else ["broker-0"], cluster.controllers, True)
    start_time = time.monotonic()
    print(cluster.run_tidelog("abandon-wal", wal_epoch, "--confirm").splitlines()[-1], f"It took {time.monotonic() - start_time:.1f} s.")
    result = loss_support.commit_transaction(producer)
    end_cut()
    cut_seconds = round(time.monotonic() - start_time, 1)
    values = loss_support.read_topics(clients)
    return values["orders"] != values["payments"], f"{result=} {cut_seconds=} {values=}"


run_reproduction(reproduce)
