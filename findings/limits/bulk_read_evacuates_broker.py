#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J16: a lone consumer reads a backlog from broker 0 through a link of 40 Mbit/s with a deep queue. The control has no limit.
import os
import re
import time

from confluent_kafka import Consumer, TopicPartition
from limits_support import *
from sandbox import run_command

RECORD_COUNT = 1500


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    admin = AdminClient(create_client_config(cluster))
    admin.create_topics([NewTopic("idle", 12)])["idle"].result(60)
    producer = create_producer(cluster)
    for _ in range(RECORD_COUNT):
        producer.produce(TOPIC, os.urandom(100_000))
    assert producer.flush(60) == 0, "The backlog was not acknowledged"
    if not is_control:
        # A sender limits its own queues, so the second client host acts as a router.
        run_command("nsenter", "--net=/run/netns/clients-1", "sysctl", "net.ipv4.ip_forward=1",
                    "net.ipv4.conf.all.send_redirects=0", "net.ipv4.conf.eth0.send_redirects=0")
        run_command(*"tc -n clients-1 qdisc add dev eth0 root tbf rate 40mbit burst 128k latency 400ms".split())
        run_command("ip", "-n", "broker-0", "route", "add", cluster.addresses[CLIENTS], "via", cluster.addresses["clients-1"],
                    "congctl", "cubic")
    consumer = Consumer(create_client_config(cluster, {"group.id": "reader", "enable.auto.commit": False,
                                                       "max.partition.fetch.bytes": 50_000_000}))
    consumer.assign([TopicPartition(TOPIC, 0, 0), *(TopicPartition("idle", index, 0) for index in range(12))])
    record_count, deadline = 0, time.monotonic() + 60
    while record_count < RECORD_COUNT and time.monotonic() < deadline:
        record_count += len(consumer.consume(100, 1))
    time.sleep(15)
    lines = re.findall(r"weightPercent=0.*", (directory / "controller-0.log").read_text())
    assert lines or record_count == RECORD_COUNT, f"record_count={record_count}"
    return bool(lines), f"record_count={record_count}, evacuations={lines}"


run_reproduction(reproduce_bug)
