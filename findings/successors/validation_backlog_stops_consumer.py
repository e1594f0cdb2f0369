#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# librdkafka consumers queue so many validations that they stop reading. RDKAFKA_CLIENTS lists VERSION=LIBRARY_DIRECTORY, such as a 2.3 release.
# MATRIX_STEPS has the steps of ../drivers/version-matrix.py, and PARTITION_COUNT the topic's size. --control omits the steps.
import importlib
import sys
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "drivers"))
matrix = importlib.import_module("version-matrix")
from pipeline_support import *

TOPIC, PARTITION_COUNT, GROUP_COUNT, MAX_DELAY_SECONDS = "events", int(os.environ.get("PARTITION_COUNT", 24)), 3, 20


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    commands = {name: entries[0][0] for name, entries in matrix.build_clients(directory).items()}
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
        for step in ["sleep:10"] if is_control else os.environ.get("MATRIX_STEPS", "move:20:0.1 kill:1 move:30:0.05").split():
            matrix.run_step(cluster, step)
        time.sleep(MAX_DELAY_SECONDS + 5)
        stalled_counts = {role: len(list_stalled_partitions(role, MAX_DELAY_SECONDS)) for role in names_by_role}
        return int(any(stalled_counts.values())), f"Partitions without a delivery for {MAX_DELAY_SECONDS} s: {stalled_counts}"


run_script(run_scenario)
