#!/usr/bin/env python3
"""The volumes stall for 10 s while broker 2 and the controller leader are frozen. The other brokers must keep their Metadata connections.

--control omits the stall of the volumes.
"""
import os
import socket
import struct
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

REQUEST = struct.pack(">ihhihi", 14, 3, 1, 0, -1, 0)


def poll_metadata(port):
    """Returns the seconds after which the connection closed, or None."""
    start_time = time.monotonic()
    with socket.create_connection(("127.0.0.1", port), 30) as connection, connection.makefile("rb") as responses:
        try:
            while time.monotonic() < start_time + 15:
                connection.sendall(REQUEST)
                responses.read(struct.unpack(">i", responses.read(4))[0])
                time.sleep(0.1)
        except (OSError, struct.error):
            return round(time.monotonic() - start_time, 1)


def check_connections(cluster, is_control):
    cluster.start_cluster(settings={"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events", 6)
    brokers = cluster.create_admin().list_topics(timeout=10).brokers
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    leader_id = re.search(r"Controller (\d) at \S+: leader", cluster.run_command("quorum", "status", "--wait", logs=False).stdout)[1]
    results = ThreadPoolExecutor(2).map(poll_metadata, [brokers[0].port, brokers[1].port])
    frozen_nodes = ["broker-2", f"controller-{leader_id}"]
    for step in range(220):
        if step == 20:
            for name in frozen_nodes + ["volume-service-0"] * (not is_control):
                cluster.send_signal(name, signal.SIGSTOP)
        producer.produce("events", b"value", partition=step % 6)
        time.sleep(0.05)
    cluster.send_signal("volume-service-0", signal.SIGCONT)
    close_seconds = list(results)
    for name in frozen_nodes:
        cluster.send_signal(name, signal.SIGCONT)
    log_line(*cluster.search_log("broker-0", "WARN|etir")[-8:])
    return (BUG if any(close_seconds) else HOLDS), f"The fault began at 1 s; close_seconds={close_seconds}"


run_reproduction(check_connections)
