#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# 900 hosts each send one request to one broker and stay connected. Broker 0 is then cut off from all clients.
# The control has 30 such hosts, which do not fill a broker's sample.
from detection_support import *

OBSERVATION_SECONDS = 60
IDLE_HOST_PROGRAM = """
import socket, struct, sys, time
port, host_count, *brokers = sys.argv[1:]
connections = []
for index in range(int(host_count)):
    connection = socket.create_connection((brokers[index % 3], int(port)), 10, (f"10.78.{index // 250}.{1 + index % 250}", 0))
    connection.sendall(struct.pack(">ihhih", 10, 18, 0, 1, 0))  # ApiVersions, version 0
    assert connection.recv(65536)
    connections.append(connection)
time.sleep(3600)
"""


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    run_on_host(OTHER_CLIENTS, "ip route add local 10.78.0.0/16 dev lo")
    for broker in cluster.brokers:
        run_on_host(broker, f"ip route add 10.78.0.0/16 via {cluster.addresses[OTHER_CLIENTS]}")
    load = SteadyLoad(cluster)
    idle_hosts = start_program(OTHER_CLIENTS, IDLE_HOST_PROGRAM, port, 30 if is_control else 900,
                               *(cluster.addresses[broker] for broker in cluster.brokers))
    time.sleep(15)
    assert idle_hosts.poll() is None and not load.count_stalled_partitions(3) and not list_evacuated_ids(cluster)
    # Only the broker's packets are dropped, so that it retransmits responses, which 8f42828f needs to detect a cut.
    cluster.filter_packets(["broker-0"], cluster.client_hosts)
    time.sleep(4)
    wait_until(lambda: not load.count_stalled_partitions(3), OBSERVATION_SECONDS - 4)
    stalled_count = load.count_stalled_partitions(30)
    return stalled_count > 0, f"{stalled_count=} max_stall_seconds={load.max_stall_seconds:.1f} {list_weight_changes(cluster)}"


run_reproduction(reproduce_bug)
