#!/usr/bin/env python3
"""A transaction that began on a coordinator of OLD_LAUNCHER commits after `abandon-wal`, although every node has been upgraded before the loss.

--control begins the transaction after the upgrade, so the commit must fail.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from loss_support import *


def check_commit(cluster, is_control):
    launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(2, 1, SETTINGS)
    for topic in TOPICS:
        cluster.create_topic(topic)
    producers = [create_producer(cluster, f"writer-{index}") for index in range(2)]

    def begin_transactions():
        for index, producer in enumerate(producers):
            producer.begin_transaction()
            send_value(producer, "orders", f"writer-{index}")

    if not is_control:
        begin_transactions()
    cluster.launcher = launcher
    for role, node_id in (("volume-service", 0), ("controller", 0), ("broker", 0), ("broker", 1)):
        cluster.run_command("restart", role, node_id, logs=False).check_returncode()
    if is_control:
        begin_transactions()
    place_topics(cluster)
    for index, producer in enumerate(producers):
        cluster.run_command("move", "__transaction_state", get_coordinator_partition(f"writer-{index}"), 0, logs=False).check_returncode()
        send_value(producer, "payments", f"writer-{index}")
    wal_epoch = destroy_wal(cluster, 1)
    cluster.run_command("abandon-wal", wal_epoch, "--confirm", logs=False).check_returncode()
    time.sleep(3)
    results = [commit_transaction(producer) for producer in producers]
    values = read_topics(cluster)
    if "INVALID_PRODUCER_ID_MAPPING" in results:
        return UNKNOWN, f"A coordinator's state was lost: {results=}"
    return (BUG if values["orders"] != values["payments"] else HOLDS), f"{results=} {values=}"


run_reproduction(check_commit)
