#!/usr/bin/env python3
"""Adds interrupted restores, changes of the controller count, `open-gate` and remote restarts to the faults of ../record/run.

It takes that script's arguments. The new faults' names start with `procedure_`. With OLD_LAUNCHER, the launcher of 8f42828f,
each node and each restore uses either release.
"""
import os
import random
import runpy
import shutil
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
RECORD_DIRECTORY = Path(__file__).resolve().parent / "../record"
sys.path.insert(0, str(RECORD_DIRECTORY))
from sandbox import Cluster, wait_until

RUNNER_MODULE = runpy.run_path(str(RECORD_DIRECTORY / "run"))["main"].__globals__


def select_launcher(launcher):
    return os.environ["OLD_LAUNCHER"] if "OLD_LAUNCHER" in os.environ and random.random() < 0.4 else launcher


class ResizableCluster(Cluster):
    start_lock = threading.Lock()

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, controller_count=5, **options)
        self.all_controllers = self.controllers
        self.set_controller_count(3)

    def set_controller_count(self, count):
        self.controllers = self.all_controllers[:count]
        self.nodes = self.brokers + self.controllers + self.volume_services + ["object-service-0"]
        for node in self.all_controllers:
            (self.directory / f"{node}.log").touch()
            if node not in self.controllers:
                self.processes.pop(node, None)
        addresses = ",".join(f"{self.addresses[node]}:{self.port + 1}" for node in self.controllers)
        lines = [f"controller.addresses={addresses}", *self.config_file.read_text().splitlines()[1:]]
        with self.start_lock:
            (new_file := self.config_file.with_suffix(".new")).touch(0o600)
            new_file.write_text("\n".join(lines) + "\n")
            new_file.replace(self.config_file)

    def start_node(self, node):
        with self.start_lock:
            launcher, self.launcher = self.launcher, select_launcher(self.launcher)
            # Only a cluster that the previous release has created admits its nodes.
            if node in self.all_controllers[:3] and node not in self.processes:
                self.launcher = os.environ.get("OLD_LAUNCHER", launcher)
            if self.launcher != launcher:
                print(time.strftime("%T"), node, "starts with the previous release")
            super().start_node(node)
            self.launcher = launcher


class ProcedureRunner(RUNNER_MODULE["FaultRunner"]):
    def run_tool(self, *arguments, timeout_seconds=90, launcher=None):
        """Sends SIGKILL after `timeout_seconds`."""
        start_time = time.monotonic()
        try:
            result = subprocess.run([launcher or os.path.abspath(self.options.launcher), *map(str, arguments), "--config", self.cluster.config_file],
                                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "")
        self.record_event("command", start_time, arguments=list(map(str, arguments[:2])), exit_code=result.returncode, output=result.stdout[-300:])
        return result.returncode == 0

    def claim_controllers(self):
        if not self.claimed_nodes.isdisjoint(self.cluster.all_controllers):
            return []
        self.claimed_nodes.update(self.cluster.all_controllers)
        return list(self.cluster.controllers)

    def release_controllers(self):
        self.run_tool("quorum", "status", "--wait")
        self.claimed_nodes.difference_update(self.cluster.all_controllers)

    def inject_procedure_resize_quorum(self):
        if not (nodes := self.claim_controllers()):
            return None
        count = self.random.choice([1, 3, 3, 5, 5])
        for node in nodes:
            self.cluster.kill_node(node)
            shutil.rmtree(self.cluster.directory / "data" / node, ignore_errors=True)
        self.cluster.set_controller_count(count)

        def restore_controllers():
            data_directory = self.cluster.directory / "data" / self.random.choice(self.cluster.controllers)

            def run_restore(timeout_seconds):
                shutil.rmtree(data_directory, ignore_errors=True)
                return self.run_tool("quorum", "restore", "--into", data_directory, timeout_seconds=timeout_seconds, launcher=select_launcher(None))
            run_restore(self.random.uniform(4, 9))
            wait_until(lambda: run_restore(90), 150)
            for node in self.cluster.controllers:
                self.cluster.start_node(node)
            self.release_controllers()
            for broker in self.cluster.brokers if count > len(nodes) else []:
                wait_until(lambda: self.claim_nodes([broker]), 60, broker)
                self.cluster.kill_node(broker)
                self.restart_nodes([broker])
                wait_until(lambda: self.cluster.is_healthy(broker), 30)
        return f"{len(nodes)} to {count}", restore_controllers

    def inject_procedure_open_gate(self):
        """Leaves a bare majority, and restarts one of its members."""
        if len(self.cluster.controllers) < 3 or not (nodes := self.claim_controllers()):
            return None
        stopped_nodes = self.random.sample(nodes, len(nodes) // 2 + 1)
        for node in stopped_nodes:
            self.cluster.kill_node(node)
        self.cluster.start_node(stopped_nodes[0])

        def open_gate():
            time.sleep(4)
            wait_until(lambda: self.run_tool("quorum", "open-gate", "--confirm"), 30)
            time.sleep(8)
            for node in stopped_nodes[1:]:
                if self.random.random() < 0.5:
                    shutil.rmtree(self.cluster.directory / "data" / node)
                self.cluster.start_node(node)
            self.release_controllers()
        return stopped_nodes, open_gate

    def inject_procedure_remote_restart(self):
        if not (nodes := self.claim_nodes(self.cluster.brokers)):
            return None
        thread = threading.Thread(target=self.run_tool, args=("restart", "broker", nodes[0].rsplit("-", 1)[1], "--timeout", 45))
        thread.start()

        def restart_broker():
            wait_until(lambda: self.cluster.processes[nodes[0]].poll() is not None or not thread.is_alive(), 90)
            self.cluster.kill_node(nodes[0])
            self.cluster.start_node(nodes[0])
            thread.join()
            self.claimed_nodes.difference_update(nodes)
        return nodes, restart_broker


RUNNER_MODULE.update(Cluster=ResizableCluster, FaultRunner=ProcedureRunner)
try:
    os._exit(RUNNER_MODULE["main"]())
except Exception:
    sys.excepthook(*sys.exc_info())
    os._exit(2)
