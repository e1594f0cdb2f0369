#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Changes users through each pair of brokers. A password change must keep connections open, and a deletion must close them.
# With OLD_LAUNCHER, broker-2 runs the previous release, and all nodes then roll back to it and upgrade again.
import hashlib
import itertools
import os
import secrets
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from sandbox import Cluster, run_reproduction
from support import BrokerConnection, encode_string, print_event

ADMIN_PASSWORD = secrets.token_hex(16)


def encode_compact(data):
    return bytes([len(data) + 1]) + data


def open_connection(cluster, broker, user, password):
    connection = BrokerConnection(cluster.get_kafka_address(broker), 20)
    connection.call_api(17, 1, encode_string("PLAIN"))
    token = f"\0{user}\0{password}".encode()
    if connection.call_api(36, 0, struct.pack(">i", len(token)) + token)[:2] != b"\0\0":
        raise PermissionError(f"{broker=} refused {user=}")
    return connection


def is_open(connection):
    try:
        return bool(connection.call_api(18, 0, b""))
    except OSError:
        return False


def alter_user(connection, user, password, mechanism=1):
    """Deletes the credential if password is None. Returns the error code."""
    entry = encode_compact(user.encode()) + bytes([mechanism])
    if password is None:
        body = b"\2" + entry + b"\0\1"
    else:
        salted = hashlib.pbkdf2_hmac(("sha256", "sha512")[mechanism - 1], password.encode(), b"salt", 4096)
        body = b"\1\2" + entry + struct.pack(">i", 4096) + encode_compact(b"salt") + encode_compact(salted) + b"\0"
    return struct.unpack_from(">h", connection.call_api(51, 0, b"\0" + body + b"\0"), 7 + len(user))[0]


def reproduce(launcher, port, directory, control):
    settings = {"kafka.sasl.mechanisms": "PLAIN,SCRAM-SHA-256,SCRAM-SHA-512", "kafka.admin.password": ADMIN_PASSWORD,
                "kafka.allow.unauthenticated": "false"}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1)
    new_launcher, old_launcher = cluster.launcher, os.environ.get("OLD_LAUNCHER")
    new_brokers = cluster.brokers[:2] if old_launcher else cluster.brokers
    if old_launcher:
        cluster.launcher = old_launcher
    cluster.start_nodes()

    def restart_nodes(nodes, node_launcher):
        cluster.launcher = node_launcher
        for node in nodes:
            cluster.kill_node(node)
        cluster.start_nodes(nodes)

    if old_launcher:
        restart_nodes(cluster.controllers + new_brokers, new_launcher)
    admins = {broker: open_connection(cluster, broker, "admin", ADMIN_PASSWORD) for broker in cluster.brokers}
    cases = list(itertools.product(("change", "add-mechanism", "swap-mechanism", "recreate"), cluster.brokers, cluster.brokers, cluster.brokers))
    users = {case: "-".join(case).replace("broker-", "") for case in cases}
    for case, user in users.items():
        assert alter_user(admins[case[1]], user, "first") == 0
    race_users = [f"race-{index}" for index in range(30)]
    for user in race_users:
        assert alter_user(admins["broker-0"], user, "first") == 0
    time.sleep(2)
    connections = {user: [open_connection(cluster, broker, user, "first") for broker in new_brokers] for user in [*users.values(), *race_users]}
    for (action, _, second, third), user in users.items():
        steps = {"change": [("second", 1), ("third", 1)], "add-mechanism": [("second", 2), ("third", 1)],
                 "swap-mechanism": [("third", 2), (None, 1)], "recreate": [(None, 1), ("third", 1)]}[action]
        for broker, step in zip((second, third), steps):
            assert alter_user(admins[broker], user, *step) == 0, (user, step)
    with ThreadPoolExecutor(2) as executor:
        for user in race_users:
            futures = [executor.submit(alter_user, admins[broker], user, password) for broker, password in (("broker-0", None), ("broker-1", "third"))]
            assert [future.result() for future in futures] == [0, 0]
    time.sleep(3)
    violations = []
    for (action, _, _, third), user in users.items():
        states = [is_open(connection) for connection in connections[user]]
        # A user that the previous release creates again has no id.
        if states != [action != "recreate"] * len(states) and (action != "recreate" or third in new_brokers):
            violations.append((user, states))
    print_event(f"{len(users)} sequences: {violations=}")
    # In either order of a deletion and a concurrent upsertion, the first user has been deleted.
    race_violations = [user for user in race_users if any(map(is_open, connections[user]))]
    print_event(f"{len(race_users)} concurrent changes: {len(race_violations)} users keep a connection")
    for node_launcher in (old_launcher, new_launcher) if old_launcher else ():
        restart_nodes(cluster.controllers + cluster.brokers, node_launcher)
        for user in users.values():
            open_connection(cluster, "broker-0", user, "third").socket.close()
        print_event("All users authenticate after a restart of all nodes")
    return bool(violations or race_violations), f"{violations=}, {race_violations=}"


if __name__ == "__main__":
    run_reproduction(reproduce)
