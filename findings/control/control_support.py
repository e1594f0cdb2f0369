"""Administrative requests without retries, for the scripts of this directory."""
import socket
import struct
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from support import BUG, HOLDS, UNKNOWN, Cluster, ProtocolClient, encode_string, run_script

TOPIC, BROKER = 2, 4
SET, DELETE, APPEND = 0, 1, 2


def encode_array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def encode_request(api_key, version, body):
    message = struct.pack(">hhi", api_key, version, 1) + encode_string("probe") + body
    return struct.pack(">i", len(message)) + message


def encode_alteration(names, key, value, operation=SET, resource_type=TOPIC):
    edits = encode_array([encode_string(key) + bytes([operation]) + encode_string(value)])
    return encode_array([bytes([resource_type]) + encode_string(name) + edits for name in names]) + b"\0"


def open_socket(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), 10)


class AdminConnection:
    def __init__(self, address, timeout_seconds=60):
        self.address, self.client = address, ProtocolClient([address], timeout_seconds)

    def send_request(self, api_key, version, body):
        return self.client.send_request(self.address, api_key, version, body)

    def alter_configs(self, *arguments):
        """Takes the arguments of encode_alteration, and returns each resource's error code and message."""
        reader = self.send_request(44, 0, encode_alteration(*arguments))
        return [(reader.read_values("h"), reader.read_string(), reader.read_values("b"), reader.read_string())[:2]
                for _ in range(reader.read_values("ii")[1])]

    def create_topics(self, names):
        topics = [encode_string(name) + struct.pack(">ihii", 1, 1, 0, 0) for name in names]
        reader = self.send_request(19, 2, encode_array(topics) + struct.pack(">i?", 30000, False))
        return [(reader.read_string(), reader.read_values("h"), reader.read_string())[1:] for _ in range(reader.read_values("ii")[1])]

    def delete_topics(self, names):
        reader = self.send_request(20, 1, encode_array([encode_string(name) for name in names]) + struct.pack(">i", 30000))
        return [(reader.read_string(), reader.read_values("h"), "")[1:] for _ in range(reader.read_values("ii")[1])]

    def get_config(self, topic, key):
        reader = self.send_request(32, 1, encode_array([bytes([TOPIC]) + encode_string(topic) + encode_array([encode_string(key)])]) + b"\0")
        if reader.read_values("iih")[2]:
            return None
        reader.read_string(), reader.read_values("b"), reader.read_string(), reader.read_values("i"), reader.read_string()
        return reader.read_string()
