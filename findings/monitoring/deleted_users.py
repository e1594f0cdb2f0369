#!/usr/bin/python3
"""Deleting users must close exactly their connections, also across controller restarts. --control deletes no user."""
import base64
import hashlib
import hmac
import os
import secrets
import signal
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../guards"))
from support import *

USERS = ["alice", "Alice", "a,b=c", "a=2Cb", "gateway\r", "line\nfeed", 'q"\\ x', "é\u2028\u0085", "ANONYMOUS", "User:bob", " "]


def authenticate_scram(connection, user, password):
    def exchange_token(text):
        response = connection.call_api(36, 1, encode_bytes(text.encode()))
        if response.read_fields("h"):
            raise PermissionError(user)
        response.read_string()
        return response.read_bytes(response.read_fields("i")).decode()

    connection.call_api(17, 1, encode_string("SCRAM-SHA-256"))
    first = f"n={user.replace('=', '=3D').replace(',', '=2C')},r={secrets.token_hex(12)}"
    challenge = exchange_token("n,," + first)
    fields = dict(field.split("=", 1) for field in challenge.split(","))
    key = hmac.digest(hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(fields["s"]), int(fields["i"])), b"Client Key", "sha256")
    final = f"c=biws,r={fields['r']}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{final}".encode(), "sha256")
    exchange_token(f"{final},p={base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))).decode()}")


def is_open(connection):
    try:
        connection.call_api(18, 0, b"")
        return True
    except OSError:
        return False


def check_connections(create_cluster, is_control):
    password, connections, deleted_users, errors = secrets.token_hex(16), {}, set(), []
    with create_cluster(broker_count=2, settings={"kafka.sasl.mechanisms": "PLAIN,SCRAM-SHA-256", **MIN_MEMORY_SETTINGS},
                        environment={"TIDELOG_KAFKA_ADMIN_PASSWORD": password}) as cluster:
        admin = KafkaConnection(cluster.get_broker_port(0))
        assert admin.authenticate_plain("admin", password) == 0
        assert not admin.create_topics(["events"], 2)

        def delete_user(user):
            if not is_control:
                admin.call_api(51, 0, encode_compact_array([encode_compact_string(user) + b"\1\0"]) + b"\1\0", flexible=True)
                deleted_users.add(user)

        def verify_phase(phase):
            time.sleep(1.5)
            mismatches = [key for key, connection in connections.items() if is_open(connection) == (key[0] in deleted_users)]
            statuses = [fetch_url(f"http://127.0.0.1:{cluster.port + 6}{path}", 15)[0] for path in ("/api/overview", "/metrics/problems")]
            print(f"{phase}: connection_count={len(connections)} {mismatches=} {statuses=}")
            errors.extend(mismatches + [status for status in statuses if status != 200])

        for user in USERS:
            create_user(admin, user, password)
        time.sleep(1)
        for key in [(user, broker_id, mechanism) for user in USERS + ["admin"] for broker_id in (0, 1) for mechanism in ("PLAIN", "SCRAM")]:
            connection = KafkaConnection(cluster.get_broker_port(key[1]))
            try:
                if key[2] == "PLAIN":
                    assert connection.authenticate_plain(key[0], password) == 0
                else:
                    authenticate_scram(connection, key[0], password)
            except PermissionError:
                print("Authentication refused:", key)
                continue
            connection.produce_batch("events", 0, encode_batch([b"value"]))
            connections[key] = connection
        verify_phase("start")
        for _ in range(100):
            create_user(admin, "temporary", password)
            delete_user("temporary")
            create_user(admin, "alice", secrets.token_hex(16))
            errors.extend(key for key, connection in connections.items() if not is_open(connection))
        verify_phase("after 100 password changes")
        for user in USERS[1:8:2]:
            delete_user(user)
        delete_user("admin")
        deleted_users.discard("admin")
        verify_phase("after deletions")
        os.kill(cluster.find_process_id("controller-0"), signal.SIGKILL)
        time.sleep(8)
        cluster.run_command("restart", "controller", 0).check_returncode()
        verify_phase("after a controller restart")
        process_id = cluster.find_process_id("broker-1")
        os.kill(process_id, signal.SIGSTOP)
        timer = threading.Timer(0.2, os.kill, (process_id, signal.SIGCONT))
        timer.start()
        for user in USERS:
            delete_user(user)
        timer.join()
        verify_phase("after deleting all users during a pause")
        return (BUG_SHOWS if errors else PROMISE_HOLDS), f"{errors=}"


run_scenario(check_connections)
