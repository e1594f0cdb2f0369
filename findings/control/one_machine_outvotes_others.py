#!/usr/bin/python3
"""One machine's fast clock deletes all records and offsets, because its follower and its broker each have a vote.

Three machines each have a controller, and machines 0 and 1 a broker. Every node has the default host.id. Controller 2 leads.
Machine 0 is 8 days ahead, and machine 1 fails. --control has the same clock without the failure. A run takes 11 minutes,
because expiry follows a forward step only after 5 to 10 minutes. The settings only shorten the wait after that.
"""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import Consumer, Producer, TopicPartition
from support import BUG, HOLDS, UNKNOWN, Cluster, ProtocolClient, run_script

FAST_NODES = ["broker-0", "controller-0"]
SETTINGS = {"offsets.retention.minutes": 60, "flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}


def check_expiry(launcher, port, directory, control):
    with Cluster(launcher, port, directory, SETTINGS, broker_count=2, fake_clock_nodes=FAST_NODES) as cluster:
        start_time = time.monotonic()
        while (leader_id := cluster.find_leader_id()) != 2:
            if time.monotonic() > start_time + 240:
                return UNKNOWN, "controller 2 did not become the leader"
            cluster.send_signal(f"controller-{leader_id}", signal.SIGSTOP)
            time.sleep(2)
            cluster.send_signal(f"controller-{leader_id}", signal.SIGCONT)
            time.sleep(2)
        client = ProtocolClient([cluster.broker_addresses[0]])
        client.create_topic("events")
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        for _ in range(100):
            producer.produce("events", b"value")
        if producer.flush(20) or client.commit_offset("group", "events", 42) != 0:
            return UNKNOWN, "the records or the offset were not stored"
        for name in FAST_NODES:
            cluster.set_clock_offset(name, 8 * 86400)
        time.sleep(10)
        if not control:
            cluster.send_signal("broker-1", signal.SIGKILL)
            cluster.send_signal("controller-1", signal.SIGKILL)
        consumer = Consumer({"bootstrap.servers": cluster.broker_addresses[0], "group.id": "probe", "log_level": 0})
        while time.monotonic() < start_time + 630:
            time.sleep(15)
            offset = client.fetch_offset("group", "events")
            start_offset, end_offset = consumer.get_watermark_offsets(TopicPartition("events", 0), 20)
            state = f"committed_offset={offset}, start_offset={start_offset}, end_offset={end_offset}"
            print(f"{time.monotonic() - start_time:.0f} s: {state}", flush=True)
        state += f", leader_id={cluster.find_leader_id()}"
        print(*cluster.find_log_lines("The clock of")[-2:], sep="\n")
        if offset is None:
            return UNKNOWN, state
        return (HOLDS, state) if (offset, start_offset) == (42, 0) else (BUG, f"{state}; expected 42, 0 and 100")


run_script(check_expiry)
