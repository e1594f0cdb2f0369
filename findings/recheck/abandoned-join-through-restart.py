#!/usr/bin/python3
"""The case of owners-2, with a restart of the broker after the join, so that the group is loaded from its records.

With offsets.retention.minutes=1, a member commits, stays for 90 s and closes. A classic client then sends its first JoinGroup,
gets MEMBER_ID_REQUIRED and ends. --control leaves that request out. Needs the current confluent_kafka in $PYTHON.
"""
import os
import struct
import sys
import time
from pathlib import Path

if os.environ.get("PYTHON"):
    interpreter = os.environ.pop("PYTHON")
    os.execv(interpreter, [interpreter, *sys.argv])
sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import Consumer, Producer
from support import BUG, HOLDS, UNKNOWN, Cluster, ProtocolClient, encode_string, run_script

SUBSCRIPTION = struct.pack(">hi", 0, 1) + encode_string("events") + struct.pack(">i", -1)
JOIN_REQUEST = (encode_string("group") + struct.pack(">ii", 45000, 300000) + encode_string("") + encode_string(None) + encode_string("consumer")
                + struct.pack(">i", 1) + encode_string("range") + struct.pack(">i", len(SUBSCRIPTION)) + SUBSCRIPTION)


def check_expiry(launcher, port, directory, control):
    with Cluster(launcher, port, directory, {"offsets.retention.minutes": 1}, broker_count=1, controller_count=1) as cluster:
        client = ProtocolClient(cluster.broker_addresses.values())
        client.create_topic("events")
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        producer.produce("events", b"value")
        producer.flush(20)
        consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "group", "auto.offset.reset": "earliest", "enable.auto.commit": False,
                             "group.protocol": "consumer"})
        consumer.subscribe(["events"])
        if consumer.poll(30) is None:
            return UNKNOWN, "the consumer received no record"
        consumer.commit(asynchronous=False)
        consumer.poll(90)
        consumer.close()
        if client.fetch_offset("group", "events") != 1:
            return UNKNOWN, "the offset is absent before the join"
        if not control:
            print("JoinGroup error_code:", client.send_request(cluster.bootstrap, 11, 5, JOIN_REQUEST).read_values("ih")[1])
        join_time = time.monotonic()
        cluster.require_command("restart", "broker", 0)
        time.sleep(18)
        if time.monotonic() - join_time > 55:
            return UNKNOWN, "the restart took too long for a retention of 60 s"
        client = ProtocolClient(cluster.broker_addresses.values())
        offset = client.fetch_offset("group", "events")
        return {1: HOLDS, -1: BUG}.get(offset, UNKNOWN), f"18 s after the restart, with a retention of 60 s, the offset is {offset}"


run_script(check_expiry)
