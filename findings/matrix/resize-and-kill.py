#!/usr/bin/env python3
"""Runs a producer and a group consumer of each client through a resize from three brokers to six and back, two kills and a rolling restart.

MATRIX_CLIENTS has one line of "NAME COMMAND" per client. The command also gets "produce" or "consume", the bootstrap address and a topic.
A producer repeats calls with the 10 values "CALL:INDEX", half of them without a key, and prints "CALL START_MS END_MS ok|ERROR".
A consumer prints "VALUE TIME_MS". MATRIX_STEPS selects the steps, and MATRIX_SETTINGS has further arguments of `tidelog up`.
"""
import shlex
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from pipeline_support import *

PARTITION_COUNT, RECORDS_PER_CALL, MAX_CALL_MS = 12, 10, 5000


def run_step(cluster, step):
    print_line(f"{time.strftime('%T')} {step}")
    action, _, argument = step.partition(":")
    if action == "kill":
        cluster.send_signal(f"broker-{argument}", signal.SIGKILL)
        time.sleep(10)
    arguments = {"scale": ("scale", argument), "kill": ("up", "--detach"), "restart": ("restart", "broker", "--all")}[action]
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    time.sleep(8)


def read_rows(path):
    return [line.split(" ", 3) for line in path.read_text().split("\n")[:-1]]


def summarize_client(cluster, directory, name):
    stored_counts = Counter(message.value().decode() for message in read_topic(cluster.bootstrap, name, PARTITION_COUNT))
    calls = read_rows(directory / f"{name}.produce.out")
    delivery_times_ms = {value: int(time_ms) for value, time_ms in reversed(read_rows(directory / f"{name}.consume.out"))}
    acknowledgement_times_ms = {f"{call_index}:{index}": int(end_ms) for call_index, _, end_ms, outcome in calls if outcome == "ok"
                                for index in range(RECORDS_PER_CALL)}
    return {"acknowledged": len(acknowledgement_times_ms),
            "failed_calls": sum(outcome != "ok" for *_, outcome in calls),
            "lost": len(acknowledgement_times_ms.keys() - stored_counts.keys()),
            "undelivered": len(acknowledgement_times_ms.keys() - delivery_times_ms.keys()),
            "duplicates": stored_counts.total() - len(stored_counts),
            "call_ms": max((int(end_ms) - int(start_ms) for _, start_ms, end_ms, _ in calls), default=0),
            "delivery_ms": max((delivery_times_ms.get(value, time_ms) - time_ms for value, time_ms in acknowledgement_times_ms.items()), default=0),
            "last_call_ms": int(calls[-1][2]) if calls else 0}


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    commands = {name: command for name, *command in map(shlex.split, os.environ["MATRIX_CLIENTS"].splitlines())}
    steps = os.environ.get("MATRIX_STEPS", "scale:6 scale:3 kill:0 kill:1 restart").split()
    with start_cluster(launcher, port, directory, *os.environ.get("MATRIX_SETTINGS", "").split()) as cluster:
        for name in commands:
            cluster.create_topic(name, PARTITION_COUNT)
        processes = {(name, mode): subprocess.Popen([*command, mode, cluster.bootstrap, name], stdout=open(directory / f"{name}.{mode}.out", "w"),
                                                    stderr=open(directory / f"{name}.{mode}.log", "w"))
                     for name, command in commands.items() for mode in ("produce", "consume")}
        try:
            time.sleep(12)
            for step in [] if is_control else steps:
                run_step(cluster, step)
            stop_time_ms = time.time() * 1000
            for name in commands:
                processes[name, "produce"].kill()
            time.sleep(15)
        finally:
            for process in processes.values():
                process.kill()
        failed_names = []
        for name in commands:
            summary = summarize_client(cluster, directory, name)
            summary["stalled"] = stop_time_ms - summary.pop("last_call_ms") > MAX_CALL_MS
            print_line(f"{name}: " + " ".join(f"{key}={value}" for key, value in summary.items()))
            if any(summary[key] for key in ("failed_calls", "lost", "undelivered", "stalled")) or summary["call_ms"] > MAX_CALL_MS:
                failed_names.append(name)
        return int(bool(failed_names)), f"Clients with a failure, a missing record or a call above {MAX_CALL_MS} ms: {failed_names}"


run_script(run_scenario)
