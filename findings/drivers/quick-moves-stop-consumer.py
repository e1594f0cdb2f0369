#!/usr/bin/env python3
"""drivers-4: a librdkafka 2.1 consumer stops reading a partition that moves again while it validates its position.

RDKAFKA_CLIENTS lists VERSION=LIBRARY_DIRECTORY, and must include a 2.1 release. Each release has four groups with one member.
MATRIX_STEPS has the steps of version-matrix.py, such as "kill:1". The control moves each partition as often, every 2 s.
"""
import importlib
from collections import defaultdict

matrix = importlib.import_module("version-matrix")
from pipeline_support import *

TOPIC, PARTITION_COUNT, GROUP_COUNT, MAX_DELAY_SECONDS = "events", 24, 4, 25


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    commands = {name: entries[0][0] for name, entries in matrix.build_clients(directory).items()}
    assert any(name.startswith("librdkafka-2.1.") for name in commands), "RDKAFKA_CLIENTS has no 2.1 release"
    with start_cluster(launcher, port, directory) as cluster, contextlib.ExitStack() as cleanup:
        def start_client(name, role):
            process = subprocess.Popen([*commands[name], cluster.bootstrap, TOPIC, directory / "stop", "50", role], env=os.environ | {"RDKAFKA_DEBUG": "fetch"},
                                       stdout=open(directory / f"{role}.out", "w"), stderr=open(directory / f"{role}.log", "w"))
            cleanup.callback(process.kill)

        def list_stalled_partitions(role, age_seconds):
            times_ms = defaultdict(int)
            for kind, _, time_ms, *details in map(str.split, (directory / f"{role}.out").read_text().split("\n")[:-1]):
                if kind == "READ":
                    times_ms[int(details[1])] = int(time_ms)
            return [index for index in range(PARTITION_COUNT) if time.time() - times_ms[index] / 1000 > age_seconds]

        cluster.create_topic(TOPIC, PARTITION_COUNT)
        names_by_role = {f"eager-{name}-{index}": name for name in commands for index in range(GROUP_COUNT)}
        start_client(list(commands)[-1], "idempotent")
        for role, name in names_by_role.items():
            start_client(name, role)
        assert wait_until(lambda: not any(list_stalled_partitions(role, 5) for role in names_by_role), 40), "A consumer has not started"
        for step in ["move:20:2"] if is_control else os.environ.get("MATRIX_STEPS", "move:20:0.1").split():
            matrix.run_step(cluster, step)
        time.sleep(MAX_DELAY_SECONDS + 5)
        stalled_counts = {role: len(list_stalled_partitions(role, MAX_DELAY_SECONDS)) for role in names_by_role}
        return int(any(stalled_counts.values())), f"Partitions without a delivery for {MAX_DELAY_SECONDS} s: {stalled_counts}"


run_script(run_scenario)
