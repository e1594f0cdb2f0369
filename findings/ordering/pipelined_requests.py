#!/usr/bin/env python3
"""Pipelines random requests in random fragments over TLS, and checks each response, each offset and the request memory. --control uses plaintext."""
import os
import random
import socket
import ssl
import struct
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, encode_batch, encode_string, encode_varint, print_event, run_scenario

CONNECTION_COUNT = 12


def create_batch(size_bytes):
    record = b"\0\0\0\x01" + encode_varint(size_bytes) + os.urandom(size_bytes) + b"\0"
    return encode_batch(0, 1, encode_varint(len(record)) + record)


BATCHES = [create_batch(size_bytes) for size_bytes in (1, 1, 500, 4000, 17000, 70000, 900000)]


def run_connection(port, partition):
    generator, next_offset, acknowledged_offset, counts = random.Random(partition), 0, -1, Counter()
    connection = socket.create_connection(("127.0.0.1", port), 30)
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if not IS_CONTROL:
        connection = ssl.create_default_context(cafile=sys.argv[3] + "/broker.crt").wrap_socket(connection, server_hostname="127.0.0.1")
    responses, deadline = connection.makefile("rb"), time.monotonic() + 40
    while time.monotonic() < deadline:
        output, expected = bytearray(), []
        for correlation_id in range(generator.choice((2, 3, 5, 20, 150))):
            kind = generator.choices(("produce", "acks0", "fetch", "metadata", "offsets"), (2, 2, 1, 4, 8))[0]
            topic = struct.pack(">i", 1) + encode_string("events") + struct.pack(">ii", 1, partition)
            if kind in ("produce", "acks0"):
                batch = generator.choices(BATCHES, (30, 30, 30, 20, 10, 3, 0.2))[0]
                api_key, version, body = 0, 7, struct.pack(">hhi", -1, -(kind == "produce"), 30000) + topic + struct.pack(">i", len(batch)) + batch
            elif kind == "fetch":
                api_key, version, body = 1, 4, struct.pack(">iiiib", -1, generator.choice((1, 20, 130)), 1, 1, 0) + topic + struct.pack(">qi", next_offset, 1)
            elif kind == "metadata":
                topic_count = generator.choices((1, 100, 505, 512, 2100, 20000), (30, 5, 3, 3, 2, 0.2))[0]
                api_key, version, body = 3, 1, struct.pack(">i", topic_count) + encode_string("events") * topic_count
            else:
                api_key, version, body = 2, 1, struct.pack(">i", -1) + topic + struct.pack(">q", -1)
            request = struct.pack(">hhi", api_key, version, correlation_id) + encode_string("test") + body
            output += struct.pack(">i", len(request)) + request
            if kind != "acks0":
                expected.append((correlation_id, kind, next_offset))
            next_offset += api_key == 0
        while output:
            size_bytes = generator.choice((1, 3, 5, 40, 300, 4095, 20000, 300000))
            connection.sendall(output[:size_bytes])
            del output[:size_bytes]
            time.sleep(generator.choice((0, 0, 0.001, 0.005)))
        for correlation_id, kind, offset in expected:
            response = responses.read(struct.unpack(">i", responses.read(4))[0])
            counts[kind] += 1
            counts["wrong"] += struct.unpack_from(">i", response)[0] != correlation_id
            if kind == "produce":
                counts["wrong"] += struct.unpack_from(">hq", response, 24) != (0, offset)
                acknowledged_offset = offset
            elif kind == "offsets":
                error_code, end_offset = struct.unpack_from(">h8xq", response, 24)
                # The end offset omits records with acks=0 that are not durable yet.
                counts["wrong"] += error_code != 0 or not acknowledged_offset < end_offset <= offset
    return counts


def reproduce_bug():
    directory = Path(sys.argv[3]).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    settings, config = {"broker/memory.bytes": "1536MiB", "kafka.request.memory.bytes": 2 << 20}, {}
    if not IS_CONTROL:
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=broker", "-addext",
                        "subjectAltName=IP:127.0.0.1", "-keyout", directory / "broker.key", "-out", directory / "broker.crt"], check=True, capture_output=True)
        settings |= {"kafka.tls.certificate.file": directory / "broker.crt", "kafka.tls.key.file": directory / "broker.key"}
        config = {"security.protocol": "SSL", "ssl.ca.location": str(directory / "broker.crt")}
    cluster = Cluster(settings)
    cluster.get_client_config = lambda: {"bootstrap.servers": cluster.bootstrap, "log_level": 0, **config}
    with cluster:
        cluster.create_topic("events", CONNECTION_COUNT)
        time.sleep(2)
        counts = sum(ThreadPoolExecutor(CONNECTION_COUNT).map(lambda partition: run_connection(cluster.port, partition), range(CONNECTION_COUNT)), Counter())
        time.sleep(2)
        usage = {name: value for name, value in cluster.get_metrics("broker-0").items() if "buffered_bytes" in name}
        errors = [line for line in cluster.read_log("broker-0").splitlines() if "ERROR" in line]
        print_event(usage)
        return bool(counts["wrong"] or errors or any(usage.values())), f"counts={dict(counts)}, errors={errors[:3]}"


run_scenario(reproduce_bug)
