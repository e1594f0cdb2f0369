#!/usr/bin/env python3
"""Runs GroupHistory.java for LOAD_SECONDS while nodes are paused and killed. --control has no moves or faults."""
import random
import signal

from pipeline_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    duration_seconds = int(os.environ.get("LOAD_SECONDS", 120))
    with start_cluster(launcher, port, directory) as cluster:
        process = subprocess.Popen(create_java_command(directory, "error") + [SCRIPT_DIRECTORY / "GroupHistory.java", cluster.bootstrap, str(duration_seconds),
                                                                              "45", str(not is_control)], stdout=open(directory / "history.log", "w"))
        try:
            deadline = time.monotonic() + duration_seconds
            while not is_control and time.monotonic() < deadline:
                time.sleep(4)
                node = random.choice(["broker-0", "broker-1", "broker-2"] * 2 + ["controller-0", "volume-service-0"])
                pause_seconds = random.choice((0, 0.9, 1.15, 1.15, 3)) if node.startswith("broker") else random.choice((1.2, 3))
                print_line(f"{time.strftime('%T')} node={node} pause_seconds={pause_seconds}")
                cluster.send_signal(node, signal.SIGSTOP if pause_seconds else signal.SIGKILL)
                time.sleep(pause_seconds or 1)
                cluster.send_signal(node, signal.SIGCONT)
                if not pause_seconds:
                    cluster.run_command("up", "--detach")
            return process.wait(200), (directory / "history.log").read_text().splitlines()[-1]
        finally:
            process.kill()


run_script(run_scenario)
