#!/usr/bin/python3
"""Kills and pauses volume services beside kills of controllers and brokers, then restores the controllers and verifies every record.

SEED and DURATION_SECONDS come from the environment.
"""
import random

from services_support import *


def reproduce(cluster, is_control):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    cluster.start_cluster(3, 3, {"wal.capacity.bytes": 64 << 20, "controller.backup.interval.ms": 60000}, ["--volume-services", 3])
    load = Load(cluster, "events", 9)
    deadline = time.monotonic() + int(os.environ.get("DURATION_SECONDS", 300))
    while not is_control and time.monotonic() < deadline:
        service_index, pauses = generator.randrange(3), generator.random() < 0.4
        service_name = f"volume-service-{service_index}"
        cluster.send_signal(service_name, signal.SIGSTOP if pauses else signal.SIGKILL)
        time.sleep(generator.choice([0, 2, 10, 32, 36]))
        role = generator.choice(["broker", "controller"])
        leader = re.search(r"Controller (\d) at \S+ leader", cluster.run_command("quorum", "status", logs=False).stdout)
        node_id = leader[1] if leader and role == "controller" else generator.randrange(3)
        pauses_node = generator.random() < 0.4
        cluster.send_signal(f"{role}-{node_id}", signal.SIGSTOP if pauses_node else signal.SIGKILL)
        time.sleep(generator.choice([2, 5, 12]))
        cluster.send_signal(f"{role}-{node_id}", signal.SIGCONT)
        if pauses:
            cluster.send_signal(service_name, signal.SIGCONT)
        else:
            start_node(cluster, "volume-service", service_index)
        if not pauses_node:
            start_node(cluster, role, node_id)
        resumed = wait_until(lambda: load.count_stalled_partitions() == 0, 90)
        log_line(f"{service_name} {pauses=} {role}-{node_id} {pauses_node=} {resumed=}", [list_volume_tokens(cluster, index) for index in range(3)])
        if not resumed:
            cluster.run_command("status")
            return BUG, "Writes did not resume within 90 s."
    for node_id in range(3):
        cluster.stop_node(f"controller-{node_id}")
        cluster.clear_data_directory(f"controller-{node_id}")
    result = cluster.restore_controller()
    cluster.run_command("up", "--detach", logs=False)
    violation_count = load.verify_records()
    time.sleep(65)
    log_line([list_volume_tokens(cluster, index) for index in range(3)])
    cluster.run_command("status", "--check")
    return (BUG if violation_count or result.returncode else HOLDS), f"violation_count={violation_count}"


run_reproduction(reproduce)
