#!/usr/bin/python3
"""The unauthenticated ports of a broker's warm-up must reach only synthetic data.

A second broker joins a busy cluster that requires SASL. A client without credentials connects to one of that
process's warm-up ports, and sets the level of kafka.authorizer.logger to OFF. After the warm-up, a user without ACLs
is denied by the real broker, which must log that. --control sends the change with validate_only=true.
Unlike warm-up-port-changes-log-levels.py, it continues if the ports close the connection.
broker.warmup.max.ms is raised only so that the warm-up lasts long enough on a busy machine.
"""
import re
import secrets
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "guards"))
from support import (BUG_SHOWS, INCONCLUSIVE, PROMISE_HOLDS, KafkaConnection, create_user, encode_array, encode_batch,
                     encode_produce_request, encode_string, run_scenario, wait_until)

BROKER_LOGGER = 8
SCRATCH_BROKER_IDS = ("1000000000", "1000000001")


def produce_load(connection, stop_event):
    request = encode_produce_request("telemetry", dict.fromkeys(range(500), encode_batch([b"value"])))
    for _ in range(3000):
        if stop_event.wait(0.03):
            return
        connection.socket.sendall(request)
        connection.receive_response()


def list_warm_up_ports(cluster):
    """Returns the listening ports of broker 1's process that are outside the cluster's port range."""
    process_id = cluster.find_process_id("broker-1")
    lines = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True).stdout.splitlines()
    ports = [int(re.search(r":(\d+) ", line)[1]) for line in lines if f"pid={process_id}," in line]
    return [port for port in ports if not cluster.port <= port < cluster.port + 1000]


def disable_denial_log(port, validate_only):
    edits = encode_array([encode_string("kafka.authorizer.logger") + b"\0" + encode_string("OFF")])
    bodies = [encode_array([bytes([BROKER_LOGGER]) + encode_string(broker_id) + edits]) + struct.pack("b", validate_only)
              for broker_id in SCRATCH_BROKER_IDS]
    try:
        with KafkaConnection(port, 10) as connection:
            # An ApiVersions response proves that this is a Kafka port of a running scratch broker.
            if connection.call_api(18, 0, b"").data[:6] != struct.pack(">ih", 1, 0):
                return []
            try:
                return [connection.call_api(44, 0, body).read_fields("iih")[2] for body in bodies]
            except ConnectionError:
                return ["closed"]
    except OSError:
        # The scratch brokers also have RPC ports, which close a Kafka connection.
        return []


def check_warm_up_ports(create_cluster, is_control):
    password, stop_event = secrets.token_hex(16), threading.Event()
    with create_cluster(broker_count=1, settings={"kafka.sasl.mechanisms": "PLAIN", "broker.warmup.max.ms": 25_000},
                        environment={"TIDELOG_KAFKA_ADMIN_PASSWORD": password}) as cluster:
        admin = KafkaConnection(cluster.get_broker_port(0))
        assert admin.authenticate_plain("admin", password) == 0 and not admin.create_topics(["telemetry"], 500)
        create_user(admin, "guest", password)
        threading.Thread(target=produce_load, args=(admin, stop_event), daemon=True).start()
        time.sleep(8)
        scaling = threading.Thread(target=cluster.run_command, args=("scale", 2))
        scaling.start()
        ports = wait_until(lambda: list_warm_up_ports(cluster), 40, 0.1)
        if not ports:
            return INCONCLUSIVE, "Broker 1 opened no warm-up port"
        error_codes = wait_until(lambda: [code for port in list_warm_up_ports(cluster)
                                          for code in disable_denial_log(port, is_control)], 10)
        print("error codes on the warm-up port:", error_codes)
        if not error_codes:
            return INCONCLUSIVE, "No warm-up port answered ApiVersions"
        stop_event.set()
        scaling.join()
        assert wait_until(lambda: not list_warm_up_ports(cluster), 70)
        with KafkaConnection(cluster.get_broker_port(1)) as guest:
            assert guest.authenticate_plain("guest", password) == 0
            assert guest.produce_batch("telemetry", 0, encode_batch([b"value"])) == 29
        is_logged = wait_until(lambda: "User:guest is Denied" in cluster.read_log("broker-1"), 5)
        return (PROMISE_HOLDS if is_logged else BUG_SHOWS), f"the real broker logged the denial: {is_logged}"


run_scenario(check_warm_up_ports)
