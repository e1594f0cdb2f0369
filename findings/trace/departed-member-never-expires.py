#!/usr/bin/env python3
"""Usage: departed-member-never-expires.py LAUNCHER PORT DIRECTORY [--control]

One of two librdkafka members of a KIP-848 group closes during an object store outage that has filled
the WAL and its reserve. The outage then ends. In the control, the member closes after the outage.
"""
import os
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
if "PYTHON" in os.environ:
    os.execlp(python := os.environ.pop("PYTHON"), python, *sys.argv)
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient
from support import BUG, HOLDS, Cluster, ProtocolClient, run_script

PARTITION_COUNT = 4


def poll_until(consumers, condition, timeout_seconds, on_message=lambda _: None):
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        for consumer in consumers:
            if (message := consumer.poll(0.1)) is not None and not message.error():
                on_message(message)
    return condition()


def check_group(launcher, port, directory, control):
    with Cluster(launcher, port, directory, {"wal.capacity.bytes": "64MiB"}, broker_count=1, controller_count=1) as cluster:
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        client = ProtocolClient([cluster.bootstrap])
        assert client.create_topic("events", PARTITION_COUNT) == client.create_topic("bulk") == client.commit_offset("other", "bulk", 0) == 0
        leaving, staying = members = [
            Consumer({**config, "group.id": "app", "group.protocol": "consumer", "auto.offset.reset": "earliest"}) for _ in range(2)]
        for member in members:
            member.subscribe(["events"])
        assert poll_until(members, lambda: all(len(member.assignment()) == PARTITION_COUNT // 2 for member in members), 40)

        cluster.send_signal("object-service-0", signal.SIGSTOP)
        producer = Producer(config)
        for _ in range(700):
            producer.produce("bulk", bytes(100_000))
        assert producer.flush(3) > 0, "The WAL is not full"
        commit_count = next(index for index in range(100_000) if client.commit_offset("other", "bulk", index) != 0)
        print(f"The WAL's reserve lasted for commit_count={commit_count}")
        if not control:
            leaving.close()
        time.sleep(2)
        cluster.send_signal("object-service-0", signal.SIGCONT)
        assert producer.flush(60) == 0
        if control:
            leaving.close()

        for partition in range(PARTITION_COUNT):
            producer.produce("events", "value", partition=partition)
        assert producer.flush(30) == 0
        start_time, partitions = time.monotonic(), set()
        complete = poll_until([staying], lambda: len(partitions) == PARTITION_COUNT, 100, lambda message: partitions.add(message.partition()))
        admin = AdminClient(config)
        group = admin.describe_consumer_groups(["app"])["app"].result(10)
        return HOLDS if complete else BUG, (
            f"{time.monotonic() - start_time:.0f} s after the outage, the only consumer has read partitions={sorted(partitions)} of "
            f"{PARTITION_COUNT}; the group is {group.state.name} with member_count={len(group.members)}")


run_script(check_group)
