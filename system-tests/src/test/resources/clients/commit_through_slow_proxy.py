"""Commits synchronously through a proxy that delays each response, and closes a connection at its client's first OffsetCommit."""

import os
import socket
import struct
import sys
import threading
import time

from confluent_kafka import Consumer, TopicPartition

OFFSET_COMMIT_KEY = 8
DELAY_SECONDS = 0.3
TIMEOUT_SECONDS = 15
CONSUMER_COUNT = 8

address, topic = sys.argv[1:]
host, port = address.split(":")
listener = socket.create_server((host, 0))
proxy_port = listener.getsockname()[1]
disconnected_client_ids = set()


def start_thread(target, *arguments):
    thread = threading.Thread(target=target, args=arguments, daemon=True)
    thread.start()
    return thread


def forward_frames(source, target, convert_frame):
    """Closes both sockets at the end of source, or when convert_frame returns None."""
    try:
        reader = source.makefile("rb")
        while (size := reader.read(4)) and (frame := convert_frame(reader.read(int.from_bytes(size, "big")))):
            target.sendall(size + frame)
        source.shutdown(socket.SHUT_RDWR)
        target.shutdown(socket.SHUT_RDWR)
    except OSError:
        pass


def drop_first_commit(frame):
    api_key, client_id_length = struct.unpack_from(">h6xh", frame)
    client_id = frame[10:10 + client_id_length]
    if api_key != OFFSET_COMMIT_KEY or client_id in disconnected_client_ids:
        return frame
    disconnected_client_ids.add(client_id)
    return None


def delay_response(frame):
    time.sleep(DELAY_SECONDS)
    return frame.replace(host.encode() + struct.pack(">i", int(port)), host.encode() + struct.pack(">i", proxy_port))


def accept_connections():
    while True:
        client, broker = listener.accept()[0], socket.create_connection((host, int(port)))
        start_thread(forward_frames, client, broker, drop_first_commit)
        start_thread(forward_frames, broker, client, delay_response)


def commit_offset(name):
    consumer = Consumer({"bootstrap.servers": f"{host}:{proxy_port}", "group.id": name, "client.id": name, "log_level": 0})
    consumer.commit(offsets=[TopicPartition(topic, 0, 0)], asynchronous=False)
    committed_consumers.append(consumer)


committed_consumers = []
start_thread(accept_connections)
threads = [start_thread(commit_offset, f"group-{index}") for index in range(CONSUMER_COUNT)]
deadline = time.monotonic() + TIMEOUT_SECONDS
for thread in threads:
    thread.join(max(0, deadline - time.monotonic()))
print(f"pending_count={CONSUMER_COUNT - len(committed_consumers)} disconnect_count={len(disconnected_client_ids)}", flush=True)
os._exit(0)
