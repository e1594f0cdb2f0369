#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Each Java client of CLIENT_JARS, a list separated by colons, must abort and repeat a transaction that was open during `abandon-wal`.
# --control loses nothing, so every first commit must succeed.
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "outages"))
from loss_support import *


def read_result(process, prefix):
    lines = []
    for line in process.stdout:
        if line.startswith(prefix):
            return line[len(prefix):].strip()
        lines.append(line)
    raise RuntimeError(f"No line with {prefix=}: {lines[-10:]}")


def check_clients(cluster, is_control):
    jars = os.environ["CLIENT_JARS"].split(":")
    cluster.start_cluster(2, 1, SETTINGS)
    for topic in TOPICS:
        cluster.create_topic(topic)
    place_topics(cluster)
    create_producer(cluster, "setup")
    transactional_ids = list_coordinated_keys(cluster, "__transaction_state", 0, "writer")[:len(jars)]
    java, *options, class_path = create_java_command(cluster, "RepeatingProducer")[:5]
    source = Path(__file__).resolve().parent / "../outages/RepeatingProducer.java"
    run_program([java + "c", "-cp", class_path, "-d", cluster.root_directory, source]).check_returncode()
    processes = {}
    for jar, transactional_id in zip(jars, transactional_ids):
        name = Path(jar).stem
        command = [java, *options, f"{cluster.root_directory}:{jar}:{class_path}", "RepeatingProducer", cluster.bootstrap, transactional_id, name]
        processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.extra_processes.append(processes[name])
        read_result(processes[name], "OPEN")
    if not is_control:
        cluster.run_command("abandon-wal", destroy_wal(cluster, 1), "--confirm", logs=False).check_returncode()
    time.sleep(3)
    for process in processes.values():
        process.stdin.close()
    results = {name: read_result(process, "RESULT") for name, process in processes.items()}
    log_line(json.dumps(results, indent=1))
    for transactional_id in transactional_ids:
        create_producer(cluster, transactional_id)
    values = read_topics(cluster)
    failed_clients = [name for name, result in results.items() if result != ("committed" if is_control else "repeated")]
    is_atomic = values["orders"] == values["payments"] == sorted(name.encode() for name in results if name not in failed_clients)
    return (BUG if failed_clients or not is_atomic else HOLDS), f"{failed_clients=} {is_atomic=}"


run_reproduction(check_clients)
