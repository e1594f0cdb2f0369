#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Transactional clients commit and abort during lost responses, kills, a pause and restarts. With --control, there are no faults.
# GO_WRITER names a build of transaction_writer.go, and CLIENT_JARS lists further kafka-clients jars.
import collections
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
LIBRARY_DIRECTORY = DIRECTORY / "../../.tools/kafka/lib"
sys.path.insert(0, str(DIRECTORY / "../invariants"))
from reset_support import IS_CONTROL, Cluster, lose_responses, print_event, run_in_sandbox, set_packet_rules


def inject_faults(cluster):
    ports = ",".join(cluster.nodes[name]["address"].split(":")[1] for name in cluster.list_brokers())
    for index, fault in enumerate([None, signal.SIGKILL, signal.SIGKILL, None, signal.SIGSTOP]):
        with lose_responses(":{" + ports + "}"):
            time.sleep(0.2)
            if fault:
                cluster.send_signal(f"broker-{index % 2}", fault)
        set_packet_rules()
        cluster.send_signal(f"broker-{index % 2}", signal.SIGCONT)
        if fault == signal.SIGKILL:
            cluster.run_command("restart", "broker", index % 2).check_returncode()
        time.sleep(7)


def check_transactions():
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events", 2)
        commands = {name: [sys.executable, DIRECTORY / "transaction_writer.py"] for name in ("librdkafka", "kafka-python")}
        for jar in [*LIBRARY_DIRECTORY.glob("kafka-clients-*"), *map(Path, os.environ.get("CLIENT_JARS", "").split())]:
            commands[jar.stem] = ["java", "-Xmx200m", "-XX:TieredStopAtLevel=1", "-cp", f"{jar}:{next(LIBRARY_DIRECTORY.glob('slf4j-api*'))}", DIRECTORY / "TransactionWriter.java"]
        if "GO_WRITER" in os.environ:
            commands.update({name: [os.environ["GO_WRITER"]] for name in ("franz-go", "franz-go-3.6")})
        processes = {name: subprocess.Popen([*command, cluster.bootstrap, name], stdout=Path(sys.argv[3], name).open("w")) for name, command in commands.items()}
        try:
            time.sleep(10)
            if not IS_CONTROL:
                inject_faults(cluster)
            violations = [f"{name} exited with {process.returncode}" for name, process in processes.items() if process.poll() is not None]
        finally:
            for process in processes.values():
                process.kill()
        lines = [(line + " ").split(" ", 2) for name in commands for line in Path(sys.argv[3], name).read_text().splitlines()]
        with ThreadPoolExecutor(30) as executor:
            list(executor.map(lambda name: cluster.create_producer({"transactional.id": name}).init_transactions(30), {line[1].split("/")[0] for line in lines}))
        delivered = collections.defaultdict(list)
        for partition in range(2):
            for _, _, value in cluster.read_partition("events", partition):
                transaction, index = value.decode().rsplit("/", 1)
                delivered[transaction].append(int(index))
    counts = collections.Counter((transaction.split("#")[0], outcome, re.sub(r"\d+", "N", detail)[:260]) for outcome, transaction, detail in lines)
    for key, count in sorted(counts.items()):
        print_event(count, *key)
    outcomes, complete = {transaction: outcome for outcome, transaction, _ in lines}, [0, 2, 4, 6, 1, 3, 5, 7]
    for transaction in sorted({*outcomes, *delivered}):
        if delivered[transaction] not in {"committed": [complete], "aborted": [[]]}.get(outcomes.get(transaction), [[], complete]):
            violations.append((transaction, outcomes.get(transaction), delivered[transaction]))
    return bool(violations), f"{len(violations)} violations in {len(lines)} transactions: {violations[:20]}"


run_in_sandbox(check_transactions)
