#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Runs ../audit/GroupFuzz while large offset commits fill each WAL, including its reserve, in repeated object store outages.
# Every second outage includes a broker's kill. With --control, there is no outage.
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from sandbox import create_java_command, find_java_tool, run_command
from support import IS_CONTROL, BrokerConnection, Cluster, encode_string, print_event, run_scenario, wait_until

PARTITION_COUNT = 100


def commit_large_offsets(cluster, broker, outage):
    """Commits 400 kB for each of eight groups that `broker` coordinates, while `outage` is set."""
    topics = struct.pack(">i", 1) + encode_string("filler") + struct.pack(">i", PARTITION_COUNT) + b"".join(
        struct.pack(">iq", index, 1) + encode_string("m" * 4000) for index in range(PARTITION_COUNT))
    while outage.wait():
        try:
            connection = BrokerConnection(cluster.nodes[broker]["address"], 3)
            for index in range(8):
                connection.call_api(8, 5, encode_string(f"filler-{index}") + struct.pack(">i", -1) + encode_string("") + topics)
        except OSError:
            time.sleep(0.2)


def run_test():
    settings = {"memory.bytes": "2GiB", "wal.capacity.bytes": "64MiB", "group.min.session.timeout.ms": 500, "volume.create.ms": 50}
    directory = Path(sys.argv[3]).resolve()
    os.environ["KAFKA_CLASSPATH"] = run_command(FINDINGS_DIRECTORY / "kafka-peer/kafka-peer", "classpath").strip()
    run_command(find_java_tool("javac"), "-proc:none", "-cp", os.environ["KAFKA_CLASSPATH"], "-d", directory / "classes",
                FINDINGS_DIRECTORY / "audit/GroupFuzz.java", FINDINGS_DIRECTORY / "record/Wire.java")
    with Cluster(settings, broker_count=3) as cluster:
        cluster.create_topic("filler", PARTITION_COUNT)
        java = subprocess.Popen(create_java_command("-Dmove.interval.ms=700", "GroupFuzz", cluster.get_client_config()["bootstrap.servers"], directory,
                                                    class_directory=directory / "classes"), stdout=open(directory / "clients.log", "w"), stderr=subprocess.STDOUT)
        try:
            wait_until((directory / "java.progress").exists, 60, "the Java clients")
            outage, refusal_counts = threading.Event(), []
            for broker in cluster.list_brokers():
                threading.Thread(target=commit_large_offsets, args=(cluster, broker, outage), daemon=True).start()
            for round_index in range(6):
                if not IS_CONTROL:
                    cluster.send_signal("object-service-0", signal.SIGSTOP)
                outage.set()
                time.sleep(20)
                refusal_counts.append(cluster.sum_metrics("tidelog_log_events_total", "wal_full"))
                if round_index % 2:
                    cluster.send_signal(f"broker-{round_index // 2}", signal.SIGKILL)
                    time.sleep(5)
                outage.clear()
                cluster.send_signal("object-service-0", signal.SIGCONT)
                if round_index % 2:
                    cluster.run_command("restart", "broker", round_index // 2).check_returncode()
                time.sleep(10)
                print_event(f"{refusal_counts=}")
            (directory / "stop").touch()
            java.wait(60)
        finally:
            java.kill()
        ended_nodes = [node for node in cluster.nodes if not cluster.find_process_id(node)]
        for node in cluster.nodes:
            (directory / f"{node}.log").write_text(cluster.read_log(node))
    if not IS_CONTROL and not any(refusal_counts):
        raise RuntimeError("No WAL was full")
    lines = [line for line in open(directory / "clients.log") if line.startswith(("VIOLATION", "COUNTS"))]
    print(*lines[-20:], sep="")
    return len(lines) > 1 or bool(ended_nodes), f"violation_count={len(lines) - 1}, {ended_nodes=}"


run_scenario(run_test)
