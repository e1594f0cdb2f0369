#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# `status --check` must exit with 1 and name the problem in the state of an open bug. The argument after DIRECTORY selects
# a key of SCENARIOS. The control has no fault, and expects exit code 0.
import os
import subprocess
import sys
import time

from limits_support import *


def connect_producer(cluster):
    return Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})


def lose_broker_and_volumes(cluster):
    cluster.kill_node("volume-service-0")
    volume_ids = [word for line in cluster.run_tidelog("inspect-wal").splitlines() if "OPEN" in line for word in line.split() if word.startswith("vol-")]
    cluster.kill_node("broker-0")
    for volume_id in volume_ids:
        for path in (cluster.directory / "data/volume-service-0/volumes").glob(f"{volume_id}.*"):
            path.unlink()
    cluster.start_nodes(["volume-service-0", "broker-0"])
    time.sleep(20)


def restart_beside_dead_controller(cluster):
    stopped_node, restarted_node = sorted(set(cluster.controllers) - {cluster.find_leader()})
    cluster.kill_node(stopped_node)
    cluster.kill_node(restarted_node)
    cluster.start_node(restarted_node)
    time.sleep(15)


def stop_controller_majority(cluster):
    for node in cluster.controllers[:2]:
        cluster.kill_node(node)
    time.sleep(5)


def fill_wal(cluster):
    cluster.kill_node("object-service-0")
    producer, value = connect_producer(cluster), os.urandom(500_000)
    while send_record(producer, 10, value):
        pass


def stop_only_service_of_mirror(cluster):
    cluster.kill_node("volume-service-0")
    time.sleep(50)
    cluster.kill_node("volume-service-1")
    cluster.start_nodes(["volume-service-0"])
    time.sleep(15)


def cut_leader_from_service(cluster):
    cluster.filter_packets(cluster.controllers, ["volume-service-0"], both_directions=True)
    time.sleep(70)


def cut_between_brokers(cluster):
    cluster.filter_packets(["broker-0"], ["broker-1"], both_directions=True)
    time.sleep(30)


# The fault, the arguments of Cluster, and a text of the expected problem.
SCENARIOS = {
    "J34": (lose_broker_and_volumes, {}, "partitions are unavailable"),
    "J36": (restart_beside_dead_controller, {"controller_count": 3}, "it waits for controllers"),
    "core-7": (stop_controller_majority, {"controller_count": 3}, "Start a majority of the controllers"),
    "J51": (fill_wal, {"settings": {"wal.capacity.bytes": "64MiB"}}, "75% full"),
    "services-2": (stop_only_service_of_mirror, {"volume_service_count": 2}, "Volume service 1"),
    "single-service-mirror": (cut_leader_from_service, {"volume_service_count": 2}, "mirror"),
    "J25": (cut_between_brokers, {}, "cannot reach"),
}


def reproduce_bug(launcher, port, directory, is_control):
    inject_fault, arguments, expected_text = SCENARIOS[sys.argv[4]]
    cluster = Cluster(launcher, port, directory, **{"broker_count": 2, "controller_count": 1, **arguments}).start_nodes()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic(TOPIC, 1, 1)], operation_timeout=30)[TOPIC].result(60)
    cluster.run_tidelog("move", TOPIC, 0, 0)
    assert send_record(connect_producer(cluster), 30), "The record before the fault was not acknowledged"
    if is_control:
        time.sleep(30)
    else:
        inject_fault(cluster)
    result = subprocess.run([launcher, "status", "--check", "--config", cluster.config_file],
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60)
    print(result.stdout)
    is_correct = result.returncode == 0 if is_control else result.returncode == 1 and expected_text in result.stdout
    return not is_correct, f"`status --check` exited with {result.returncode}, and expected_text={expected_text!r} found={expected_text in result.stdout}"


run_reproduction(reproduce_bug)
