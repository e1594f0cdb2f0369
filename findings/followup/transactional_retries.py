#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Sends the requests of a transactional franz-go producer that keeps its epoch. After a move, a retry of its first batch must get its offset,
# and the same batch after an abort must be refused or stored. --control omits the move.
import itertools
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, compute_crc32c, encode_string, encode_varint, print_event, run_scenario, wait_until

TIMESTAMP_MS = int(time.time() * 1000)


def check_topic(cluster, connections, topic, batch_count, config):
    def call_coordinator(api_key, body, error_position):
        def call_brokers():
            responses = (connection.call_api(api_key, 1, encode_string(topic) + body) for connection in connections)
            return next((response for response in responses if response[error_position:][:2] == b"\0\0"), None)
        return wait_until(call_brokers, 20, f"{api_key=}")

    def begin_transaction():
        call_coordinator(24, identity + struct.pack(">i", 1) + encode_string(topic) + struct.pack(">ii", 1, 0), -2)

    def produce_batch(sequence):
        record = b"\0\0\0\1\2" + bytes([sequence]) + b"\0"
        body = struct.pack(">hiqq", 16, 0, TIMESTAMP_MS, TIMESTAMP_MS) + identity + struct.pack(">ii", sequence, 1) + encode_varint(len(record)) + record
        batch = struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body
        request = encode_string(topic) + struct.pack(">hii", -1, 30_000, 1) + encode_string(topic) + struct.pack(">iii", 1, 0, len(batch)) + batch
        return struct.unpack_from(">hq", connections[leader_id].call_api(0, 7, request), 14 + len(topic))

    cluster.create_topic(topic, 1, config)
    cluster.run_command("move", topic, 0, leader_id := 0).check_returncode()
    identity = call_coordinator(22, struct.pack(">i", 60_000), 4)[6:]
    begin_transaction()
    assert produce_batch(0) == (0, 0)
    if not IS_CONTROL:
        cluster.run_command("move", topic, 0, leader_id := 1).check_returncode()
    retries = [produce_batch(0)]
    assert all(produce_batch(sequence) == (0, sequence) for sequence in range(1, batch_count))
    retries.append(produce_batch(0))
    call_coordinator(26, identity + b"\0", 4)
    begin_transaction()
    replays = [produce_batch(sequence) for sequence in range(batch_count)]
    call_coordinator(26, identity + b"\1", 4)
    time.sleep(1)
    lost_count = sum(error_code == 0 for error_code, _ in replays) - len(cluster.read_partition(topic))
    print_event(f"{batch_count=} {config=} {retries=} {replays[:2]=} {lost_count=}")
    return lost_count == 0 and retries == [(0, 0)] * 2


def check_topics():
    with Cluster({"broker/memory.bytes": "1536MiB"}, broker_count=2) as cluster:
        cluster.create_producer({"transactional.id": "setup"}).init_transactions(60)
        connections = [BrokerConnection(cluster.nodes[f"broker-{index}"]["address"]) for index in range(2)]
        for connection in connections:
            connection.call_api(18, 3, b"\0\4kgo\0071.22.5\0")
        cases = itertools.product((6, 20), ({}, {"compression.type": "zstd"}, {"message.timestamp.type": "LogAppendTime"}))
        results = [check_topic(cluster, connections, f"topic-{index}", *case) for index, case in enumerate(cases)]
    return not all(results), f"{results=}"


run_scenario(check_topics)
