#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# librdkafka producers send through their transactions' timeouts while two brokers are upgraded, killed, drained and rolled back.
# Each transaction must be visible exactly as its producer was told, with its offset. With --control, no transaction times out.
import collections
import json
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from releases import NEW_LAUNCHER, OLD_LAUNCHER, MixedCluster
from support import print_event, run_scenario

PARTITION_COUNT, PRODUCER_COUNT = 4, 24


def write_transactions(cluster, index, state):
    """Returns (outcome, values) of each transaction."""
    transactions, stop_file = {}, cluster.directory / "stop"
    while not stop_file.exists():
        output = subprocess.run([sys.executable, "-B", Path(__file__).with_name("write_transactions.py"), cluster.get_client_config()["bootstrap.servers"],
                                 str(index), str(len(transactions)), stop_file, *sys.argv[4:]], capture_output=True, text=True).stdout
        transactions.update({entry[0]: entry for entry in map(json.loads, output.splitlines())})
    cluster.create_producer({"transactional.id": f"writer-{index}"}).init_transactions(30)
    for _, outcome, description, _, start_time, end_time in transactions.values():
        phase = next((name for name, first_time, last_time in state.phases if first_time <= start_time and end_time <= last_time), "transition")
        state.counts[phase, outcome, description] += 1
    return [(entry[1], [f"{index}-{number}-{position}" for position in range(entry[3])]) for number, entry in transactions.items()]


class LoadState:
    counts, phases = collections.Counter(), []


def run_test():
    with MixedCluster({"memory.bytes": "2GiB"}, broker_count=2) as cluster:
        cluster.create_topic("events", PARTITION_COUNT)
        state, executor = LoadState(), ThreadPoolExecutor(PRODUCER_COUNT)
        writers = []
        first, second = cluster.list_brokers()
        for phase, broker, launcher, signal_number in [
                ("1 mixed", first, NEW_LAUNCHER, signal.SIGTERM), ("2 new", second, NEW_LAUNCHER, signal.SIGTERM),
                ("3 new", first, NEW_LAUNCHER, signal.SIGKILL), ("4 rollback", second, OLD_LAUNCHER, signal.SIGKILL)]:
            cluster.restart_broker(broker, launcher, signal_number)
            time.sleep(5)
            for partition in range(PARTITION_COUNT):
                cluster.run_command("move", "events", partition, cluster.nodes[(first, second)[partition % 2]]["id"])
            writers = writers or [executor.submit(write_transactions, cluster, index, state) for index in range(PRODUCER_COUNT)]
            state.phases.append((phase, time.time(), time.time() + 12))
            time.sleep(12)
        (cluster.directory / "stop").touch()
        results = [writer.result() for writer in writers]
        for key, count in sorted(state.counts.items()):
            print(count, *key)
        time.sleep(3)
        received, violations = collections.Counter(), []
        for partition in range(PARTITION_COUNT):
            last_positions = {}
            for _, _, value in cluster.read_partition("events", partition):
                received[value.decode()] += 1
                index, *position = map(int, value.split(b"-"))
                if position <= last_positions.get(index, []):
                    violations.append(f"{value=} is out of order")
                last_positions[index] = position
        for index, transactions in enumerate(results):
            expected_offset = -1
            for number, (outcome, values) in enumerate(transactions):
                counts = {received[value] for value in values}
                if values and counts not in {"committed": [{1}], "aborted": [{0}], "unknown": [{0}, {1}]}[outcome]:
                    violations.append(f"Transaction {index}-{number} has {outcome=} and record {counts=}")
                expected_offset = number if counts == {1} else expected_offset
            offset = cluster.fetch_offset(f"writer-{index}", "events")
            if offset != expected_offset:
                violations.append(f"writer-{index} has {offset=} and {expected_offset=}")
        print_event(f"transaction_count={sum(map(len, results))} record_count={received.total()}")
        return bool(violations), f"violation_count={len(violations)} {violations[:5]}"


run_scenario(run_test)
