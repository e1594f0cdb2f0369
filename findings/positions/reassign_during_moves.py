#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Runs reassigning_consumers.py while all coordinators move every second, except with --control.
# FAULT=kill instead pauses a broker for 0.3 s, kills it and restarts it.
# OLD_PYTHON names a second interpreter, with another librdkafka.
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY / "../acceptance"))
from admin_crashes_after_move import move_coordinators
from support import IS_CONTROL, Cluster, run_scenario

DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", 60))


def kill_broker(cluster, broker_id):
    cluster.send_signal(f"broker-{broker_id}", signal.SIGSTOP)
    time.sleep(0.3)
    cluster.send_signal(f"broker-{broker_id}", signal.SIGKILL)
    time.sleep(3)
    cluster.run_command("restart", "broker", broker_id).check_returncode()


def reassign_partitions():
    with Cluster(broker_count=2) as cluster:
        producer = cluster.create_producer()
        for topic in "abc":
            cluster.create_topic(topic)
            for _ in range(60):
                producer.produce(topic, b"value")
        producer.flush(30)
        bootstrap = cluster.get_client_config()["bootstrap.servers"]
        processes = [subprocess.Popen([python, "-B", SCRIPT_DIRECTORY / "reassigning_consumers.py", bootstrap, str(DURATION_SECONDS)], stdout=subprocess.PIPE)
                     for python in (sys.executable, os.environ.get("OLD_PYTHON")) if python]
        try:
            deadline, fault_count = time.monotonic() + DURATION_SECONDS, 0
            time.sleep(4)
            while time.monotonic() < deadline and not IS_CONTROL:
                if os.environ.get("FAULT") == "kill":
                    kill_broker(cluster, fault_count % 2)
                else:
                    move_coordinators(cluster)
                fault_count += 1
                time.sleep(1)
            results = [json.loads(process.communicate(timeout=DURATION_SECONDS + 120)[0]) for process in processes]
        finally:
            for process in processes:
                process.kill()
    for result in results:
        print(result["version"], result["counts"], *result["failures"], sep="\n")
    failure_count = sum(len(result["failures"]) for result in results)
    return failure_count > 0, f"{failure_count} resets, wrong offsets or stalls in {fault_count} moves or kills"


run_scenario(reassign_partitions)
