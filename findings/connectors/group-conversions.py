#!/usr/bin/env python3
"""Converts groups between the classic and KIP-848 protocols while their coordinators move. Needs confluent_kafka 2.14.

Each group also has a commit on a topic that no member reads, which must stay. The control does not move coordinators.
"""
import random
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Consumer

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).parent / "../coordinators"))
from support import BUG, HOLDS, Cluster, ProtocolClient, get_coordinator_partition, run_script


def run_members(bootstrap, group, index, deadline):
    generator = random.Random(f"{group}-{index}")
    while time.monotonic() < deadline:
        config = {"bootstrap.servers": bootstrap, "group.id": group, "log_level": 0, "group.protocol": generator.choice(["classic", "consumer"])}
        if config["group.protocol"] == "classic":
            config.update({"session.timeout.ms": 6000, "heartbeat.interval.ms": 300})
        if generator.random() < 0.3:
            config["group.instance.id"] = f"instance-{index}"
        consumer = Consumer(config)
        for _ in range(2):
            consumer.subscribe(generator.choice([["input-a"], ["input-b"], ["input-a", "input-b"], ["^input-.*"]]))
            for _ in range(generator.randrange(2, 25)):
                consumer.poll(0.1)
        consumer.close()
        time.sleep(generator.random())


def check_offsets(launcher, port, directory, control):
    with Cluster(launcher, port, directory, broker_count=2, controller_count=1) as cluster:
        client = ProtocolClient(cluster.broker_addresses.values())
        for topic in ("input-a", "input-b", "unread"):
            client.create_topic(topic, 4)
        time.sleep(1)
        groups = [f"group-{index}" for index in range(12)]
        for group in groups:
            assert any(client.commit_offset(group, "unread", 7) == 0 for _ in range(20))
        deadline = time.monotonic() + 45
        for position, group in enumerate(groups):
            for index in range(1 + position % 3):
                threading.Thread(target=run_members, args=(cluster.bootstrap, group, index, deadline), daemon=True).start()
        offsets = []
        while time.monotonic() < deadline:
            for group in [] if control else groups:
                client.start_move("__consumer_offsets", get_coordinator_partition(group), random.choice(list(cluster.broker_addresses)))
            time.sleep(1.5)
            offsets += [client.fetch_offset(group, "unread") for group in groups]
        time.sleep(5)
        final_offsets = [client.fetch_offset(group, "unread") for group in groups]
        print(*(line[:400] for line in cluster.find_log_lines("ERROR")[:15]), sep="\n")
        correct = set(offsets) <= {7, None} and set(final_offsets) == {7}
        return HOLDS if correct else BUG, f"read_count={len(offsets)} offsets={set(offsets)} final_offsets={final_offsets}"


run_script(check_offsets)
