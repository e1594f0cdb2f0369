#!/usr/bin/env python3
"""Runs TargetLoad.java on BROKER_COUNT brokers with default memory, through a kill and a drain. --control has no faults.

MEMBER_COUNT is the size of each of the three groups that subscribe to all topics.
"""
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from pipeline_support import *

BROKER_COUNT = int(os.environ.get("BROKER_COUNT", 3))


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    output_path, failures = directory / "load.log", []
    with Cluster(launcher, port, directory / "cluster", "--controllers", 1, "--brokers", BROKER_COUNT) as cluster:
        def check_groups(step):
            time.sleep(20)
            if not wait_until(lambda: "completeGroupCount=500" in "".join(output_path.read_text().splitlines()[-1:]), 80):
                failures.append(step)
            print_line(f"{step}: {output_path.read_text().splitlines()[-1:]} {cluster.describe_status()}")

        command = create_java_command(directory, "off") + ["-Xmx1g", SCRIPT_DIRECTORY.parent / "membership/TargetLoad.java", str(port), os.environ.get("MEMBER_COUNT", "300")]
        process = subprocess.Popen(command, stdout=open(output_path, "w"))
        try:
            check_groups("start")
            if not is_control:
                cluster.send_signal("broker-1", signal.SIGKILL)
                check_groups("kill")
                cluster.run_command("up", "--detach")
                check_groups("return")
                result = cluster.run_command("drain", BROKER_COUNT - 1)
                if result.returncode:
                    failures.append(result.stderr[-500:])
                check_groups("drain")
        finally:
            process.kill()
        refusals = [line for index in range(BROKER_COUNT) for line in cluster.read_log(f"broker-{index}").splitlines() if "may not add" in line]
        return int(bool(failures)), f"failures={failures}, refusals={refusals[:3]}"


run_script(run_scenario)
