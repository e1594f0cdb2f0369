#!/usr/bin/python3
"""Checks retries and restarts of sequences against a model, for several topic settings, through moves and takeovers.

--control leaves out the changes of owner.
"""
import gzip
import itertools
import signal
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from support import BUG, HOLDS, Cluster, ProtocolClient, encode_string, run_script

OUT_OF_ORDER_SEQUENCE, DUPLICATE_SEQUENCE = 45, 46


def compute_crc32c(data):
    remainder = 0xFFFFFFFF
    for byte in data:
        remainder ^= byte
        for _ in range(8):
            remainder = (remainder >> 1) ^ (0x82F63B78 * (remainder & 1))
    return remainder ^ 0xFFFFFFFF


def create_batch(producer_id, epoch, sequence, value, compressed=False):
    record = bytes([2 * (6 + len(value)), 0, 0, 0, 1, 2 * len(value)]) + value + b"\0"
    time_ms = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", compressed, 0, time_ms, time_ms, producer_id, epoch, sequence, 1) + (gzip.compress(record) if compressed else record)
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


def send_batch(address, software_name, topic, batch):
    """Returns the error code and the base offset."""
    client = ProtocolClient([address])
    client.send_request(address, 18, 3, bytes([0, len(software_name) + 1]) + software_name.encode() + b"\x021\0")
    reader = client.send_request(address, 0, 7, struct.pack(">hhii", -1, -1, 9000, 1) + encode_string(topic) + struct.pack(">iii", 1, 0, len(batch)) + batch)
    reader.read_values("i")
    reader.read_string()
    return reader.read_values("iihq")[2:]


def produce_batch(addresses, *arguments):
    for address in list(addresses) * 100:
        try:
            if (result := send_batch(address, *arguments))[0] not in (3, 6):
                return result
        except OSError:
            time.sleep(0.05)
    raise TimeoutError("No broker owns the partition")


def check_sequences(launcher, port, directory, control):
    with Cluster(launcher, port, directory, {"balancer.enabled": "false"}, controller_count=1) as cluster:
        addresses = list(cluster.broker_addresses.values())
        topics, producers, violations = [], [], []
        for timestamp_type, codec in itertools.product(("CreateTime", "LogAppendTime"), ("producer", "uncompressed", "zstd", "gzip", "lz4", "snappy")):
            topics.append(f"{timestamp_type}-{codec}")
            configs = b"".join(map(encode_string, ("message.timestamp.type", timestamp_type, "compression.type", codec)))
            ProtocolClient(addresses).send_request(addresses[0], 19, 2, struct.pack(">i", 1) + encode_string(topics[-1])
                                                   + struct.pack(">ihiiiii", -1, -1, 1, 0, 1, 2, 2) + configs + struct.pack(">i?", 9000, False))
        time.sleep(2)
        for producer_id, (topic, name, compressed, count) in enumerate(itertools.product(topics, ("kgo", "sarama"), (False, True), (2, 8)), 1 << 40):
            batches = [create_batch(producer_id, 0, sequence, b"stored", compressed) for sequence in range(count)]
            results = [produce_batch(addresses, name, topic, batch) for batch in batches]
            assert all(result[0] == 0 for result in results), results
            producers.append((producer_id, topic, name, compressed, batches, results))

        def check_producers(step):
            for producer_id, topic, name, compressed, batches, results in producers:
                for sequence in (0, 1):
                    result = produce_batch(addresses, name, topic, batches[sequence])
                    if result != results[sequence] and not (len(batches) > 5 and result[0] == DUPLICATE_SEQUENCE):
                        violations.append((step, "retry", sequence, topic, name, compressed, len(batches), result))
                if name == "kgo" or len(batches) > 5:
                    result = produce_batch(addresses, name, topic, create_batch(producer_id, 0, 0, b"restart", compressed))
                    if result[0] != OUT_OF_ORDER_SEQUENCE:
                        violations.append((step, "restart", topic, name, compressed, len(batches), result))
        check_producers("first owner")
        if not control:
            cluster.send_signal("broker-2", signal.SIGKILL)
            check_producers("takeover")
            for broker_id in (0, 1):
                for topic in topics:
                    ProtocolClient(addresses).start_move(topic, 0, broker_id)
                time.sleep(2)
                check_producers("move")
        print(*violations[:40], sep="\n")
        return BUG if violations else HOLDS, f"{len(violations)} wrong answers for {len(producers)} producers"


if __name__ == "__main__":
    run_script(check_sequences)
