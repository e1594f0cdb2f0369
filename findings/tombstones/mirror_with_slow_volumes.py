#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Restarts all controllers, and then restores them, with LATENCY_MS (400) for each read and write of the volume service. The controllers must
# serve within 90 s, a restore beside them must be refused, and the records must remain. With OLD_LAUNCHER, the controllers also roll back.
# With --control, the latency is the default.
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "history"), str(FINDINGS_DIRECTORY / "record")]
from sandbox import Cluster, run_reproduction, wait_until
from support import AdminClient, BrokerConnection, NewTopic, Producer, print_event, send_record


def reproduce(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, broker_count=1)
    new_launcher, violations, topics = cluster.launcher, [], []
    cluster.launcher = os.environ.get("OLD_LAUNCHER", new_launcher)
    cluster.start_nodes()
    cluster.launcher = new_launcher
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}

    def create_topic():
        topics.append(f"topic-{len(topics)}")
        admin = AdminClient(config)
        admin.create_topics([NewTopic(topics[-1], 1, 1)], operation_timeout=60)[topics[-1]].result()
        send_record(Producer(config), topics[-1], b"key", topics[-1].encode())

    def is_serving():
        return subprocess.run([new_launcher, "quorum", "status", "--wait", "--config", cluster.config_file], capture_output=True).returncode == 0

    def restart_controllers(label, node_launcher=new_launcher):
        cluster.launcher = node_launcher
        for node in cluster.controllers:
            cluster.kill_node(node)
        start_time = time.monotonic()
        for node in cluster.controllers:
            cluster.start_node(node)
        cluster.launcher = new_launcher
        serving = wait_until(is_serving, 150)
        duration_seconds = round(time.monotonic() - start_time, 1)
        print_event(f"{label}: {serving=} after {duration_seconds=}")
        if duration_seconds > 90:
            violations.append(label)

    def run_restore(target_directory, *options):
        start_time = time.monotonic()
        result = subprocess.run([new_launcher, "quorum", "restore", "--config", cluster.config_file, "--into", target_directory, *options],
                                capture_output=True, text=True, timeout=200)
        print_event(f"The restore exited with {result.returncode} after {time.monotonic() - start_time:.1f} s:", (result.stdout + result.stderr)[-250:])
        return result.returncode

    def set_latency(latency_us):
        with open(cluster.config_file, "a") as file:
            file.write(f"volume.latency.us={latency_us}\n")
        cluster.kill_node("volume-service-0")
        cluster.start_nodes(["volume-service-0"])

    create_topic()
    restart_controllers("Restart")
    if "OLD_LAUNCHER" in os.environ:
        restart_controllers("Rollback", os.environ["OLD_LAUNCHER"])
        create_topic()
        if run_restore(directory / "copy", f"--set=controller.addresses={cluster.addresses['clients-0']}:{port + 9}") == 0:
            violations.append("Restore beside the previous release")
        restart_controllers("Upgrade")
    create_topic()
    if not control:
        set_latency(int(os.environ.get("LATENCY_MS", 400)) * 1000)
        restart_controllers("Restart with slow volumes")
    for node in cluster.controllers:
        cluster.kill_node(node)
        shutil.rmtree(directory / "data" / node)
    if run_restore(directory / "data" / "controller-0"):
        violations.append("Restore")
    set_latency(500)
    restart_controllers("Start after the restore")
    create_topic()

    def has_record(topic):
        try:
            return topic.encode() in BrokerConnection(cluster.bootstrap).fetch_records({topic: {0: 0}})[topic, 0][1]
        except OSError:
            return False

    violations += [topic for topic in topics if not wait_until(lambda: has_record(topic), 30)]
    return bool(violations), f"{violations=}"


if __name__ == "__main__":
    run_reproduction(reproduce)
