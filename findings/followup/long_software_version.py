#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The software name and version of CLIENT_COUNT clients each repeat "rdkafka-3." to 32,000 characters. Each sends one OffsetFetch for GROUP_COUNT groups,
# while another tenant commits. With --control, both strings have the same length, but name rdkafka only once.
import http.client
import os
import signal
import socket
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, TopicPartition, encode_string, print_event, run_scenario

GROUP_COUNT = int(os.environ.get("GROUP_COUNT", 1000))
CLIENT_COUNT = int(os.environ.get("CLIENT_COUNT", 2))
TIMEOUT_SECONDS = 30


def encode_unsigned_varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + encode_unsigned_varint(number >> 7)


def encode_compact_string(text):
    return encode_unsigned_varint(len(text) + 1) + text.encode()


def measure_commit_seconds(cluster, group_id):
    """Returns the longest of 20 OffsetCommit calls, or TIMEOUT_SECONDS if one has no response."""
    body = encode_string(group_id) + struct.pack(">ihqi", -1, 0, -1, 1) + encode_string("events") + struct.pack(">iiqh", 1, 0, 1, 0)
    durations = []
    try:
        connection = BrokerConnection(cluster.bootstrap, TIMEOUT_SECONDS)
        for _ in range(20):
            start_time = time.monotonic()
            connection.call_api(8, 2, body)
            durations.append(time.monotonic() - start_time)
            time.sleep(0.2)
    except TimeoutError:
        return TIMEOUT_SECONDS
    return round(max(durations), 2)


def fetch_offsets(cluster, source_address):
    """Without authentication, each source_address is a tenant."""
    connection = BrokerConnection(cluster.bootstrap)
    connection.socket = socket.create_connection(("127.0.0.1", cluster.port), 300, (source_address, 0))
    connection.input = connection.socket.makefile("rb")
    software = ("library-3." if IS_CONTROL else "rdkafka-3.") * 3200 + "rdkafka"
    assert connection.call_api(18, 3, b"\0" + encode_compact_string(software) * 2 + b"\0")[:2] == b"\0\0"
    groups = b"".join(encode_compact_string(str(index)) + b"\1\0" for index in range(GROUP_COUNT))
    return connection.call_api(9, 8, b"\0" + encode_unsigned_varint(GROUP_COUNT + 1) + groups + b"\0\0")


def get_health_status(cluster):
    connection = http.client.HTTPConnection(cluster.nodes["broker-0"]["httpAddress"], timeout=10)
    connection.request("GET", "/health")
    return connection.getresponse().status


def check_other_clients():
    with Cluster({"broker/memory.bytes": "1536MiB"}) as cluster:
        cluster.create_topic("events")
        cluster.create_consumer().commit(offsets=[TopicPartition("events", 0, 0)], asynchronous=False)
        executor = ThreadPoolExecutor(20)
        responses = [executor.submit(fetch_offsets, cluster, f"127.0.0.{2 + index}") for index in range(CLIENT_COUNT)]
        time.sleep(20)
        commit_seconds = sorted(executor.map(lambda index: measure_commit_seconds(cluster, f"group-{index}"), range(4)))
        answered_count = sum(bool(response.result()) for response in responses if response.done())
        health_status = get_health_status(cluster)
        print_event("The broker's log names isCorrectedLibrdkafka:", "isCorrectedLibrdkafka" in cluster.read_log("broker-0"))
        cluster.send_signal("broker-0", signal.SIGKILL)
    return commit_seconds[-1] > 5 or health_status != 200, f"{answered_count=} {health_status=}, and another tenant had {commit_seconds=}"


run_scenario(check_other_clients)
