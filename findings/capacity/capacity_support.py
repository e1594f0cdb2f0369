"""Shared by the scripts of this directory: requests that fill a WAL's state ring."""
import socket
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../fleet"))
from fleet_support import Cluster, VerifiedLoad, print_line, run_script, wait_until  # noqa: F401


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def encode_first_batch(producer_id):
    timestamp = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", 0, 0, timestamp, timestamp, producer_id, 0, 0, 1) + bytes([14, 0, 0, 0, 1, 2, 120, 0])
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, compute_crc32c(body)) + body


class BrokerConnection:
    def __init__(self, cluster, broker_id):
        self.socket = socket.create_connection(("127.0.0.1", cluster.port + 100 + 4 * broker_id), timeout=60)
        self.input = self.socket.makefile("rb")

    def call_api(self, api_key, version, body):
        request = struct.pack(">hhih", api_key, version, 0, 0) + body
        self.socket.sendall(struct.pack(">i", len(request)) + request)
        return self.input.read(struct.unpack(">i", self.input.read(4))[0])[4:]

    def allocate_producer_id(self):
        for _ in range(100):
            _, error_code, producer_id, _ = struct.unpack(">ihqh", self.call_api(22, 0, struct.pack(">hi", -1, 60000)))
            if error_code == 0:
                return producer_id
            time.sleep(0.1)
        raise RuntimeError(f"InitProducerId failed with error_code={error_code}")

    def produce_batch(self, topic, partitions, batch):
        """Returns the number of partitions that acknowledged `batch`."""
        entries = b"".join(struct.pack(">ii", partition, len(batch)) + batch for partition in partitions)
        response = self.call_api(0, 3, struct.pack(">hhiih", -1, -1, 30000, 1, len(topic)) + topic.encode()
                                 + struct.pack(">i", len(partitions)) + entries)
        return sum(error_code == 0 for _, error_code, _, _ in struct.iter_unpack(">ihqq", response[10 + len(topic):-4]))


def add_producers(cluster, topic, producer_count):
    """Each new idempotent producer sends one record to every partition. Returns the number of acknowledged records."""
    leader_ids = cluster.get_leader_ids(topic)
    connections = {broker_id: BrokerConnection(cluster, broker_id) for broker_id in set(leader_ids.values())}
    acknowledged_count = 0
    for _ in range(producer_count):
        batch = encode_first_batch(next(iter(connections.values())).allocate_producer_id())
        for broker_id, connection in connections.items():
            partitions = [partition for partition, leader_id in leader_ids.items() if leader_id == broker_id]
            acknowledged_count += connection.produce_batch(topic, partitions, batch)
    print_line(f"{acknowledged_count} of {producer_count * len(leader_ids)} first records were acknowledged")
    return acknowledged_count


def get_metric(cluster, node_name, metric_name):
    lines = (cluster.fetch_page(node_name, "/metrics") or "").splitlines()
    return next((float(line.split()[-1]) for line in lines if line.startswith(metric_name)), None)


def count_offline_partitions(cluster):
    return (cluster.get_status().get("cluster") or {}).get("unavailablePartitionCount")
