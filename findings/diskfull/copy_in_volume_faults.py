#!/usr/bin/env python3
"""Copies of three live controllers start during a fault of the volume service that affects all hosts, and must not serve after it.

FAULTS is an optional comma-separated list, in which `kill` must be last. --control has no fault.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def check_copies(cluster, is_control):
    cluster.start_cluster(1, 3, {"broker/memory.bytes": "1536MiB"})
    cluster.stop_node("broker-0")
    time.sleep(15)  # The copies must have every decision, and a cluster without a broker makes none.
    ports = [cluster.port + 150 + 2 * node_id for node_id in range(3)]
    faults = ["none"] if is_control else os.environ.get("FAULTS", "pause,unavailable=1,read-error=1,lost-response=1,stall=1,kill").split(",")
    for index, fault in enumerate(faults):
        if fault in ("kill", "pause"):
            cluster.send_signal("volume-service-0", signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        elif "=" in fault:
            cluster.run_command("fault", "volume-service", "--probability", fault, logs=False).check_returncode()
        copies = []
        for node_id, port in enumerate(ports):
            name, template_name = f"copy-{index}-{node_id}", f"controller-{node_id}"
            shutil.copytree(cluster.get_node_directory(template_name) / "data", cluster.root_directory / name)
            copies.append(cluster.start_extra_node("controller", name, template_name, {
                "controller.addresses": ",".join(f"127.0.0.1:{port}" for port in ports), "rpc.port": port, "http.port": port + 1,
                "host.id": f"copy-{node_id}", "data.directory": cluster.root_directory / name}))
        time.sleep(14)
        if fault == "kill":
            cluster.start_extra_node("volume-service", "volume-service", "volume-service-0", {})
        elif fault == "pause":
            cluster.send_signal("volume-service-0", signal.SIGCONT)
        elif "=" in fault:
            cluster.run_command("fault", "volume-service", "--probability", fault.split("=")[0] + "=0", logs=False).check_returncode()
        time.sleep(22)
        copy_status = run_program([cluster.launcher, "quorum", "status", "--config", cluster.root_directory / f"copy-{index}-0.properties"])
        log_line(f"{fault}: the copies:", copy_status.stdout)
        if cluster.run_command("quorum", "status").returncode or copy_status.returncode == 0:
            return BUG, f"After {fault=}, the copies serve or the live controllers do not."
        for process in copies:
            process.kill()
            process.wait()
    return HOLDS, f"The copies refused to serve after each of {faults}."


run_reproduction(check_copies)
