#!/usr/bin/env python3
"""Adds the operator's procedures to the faults of ../record/run, and takes its arguments.

Their names start with `operator_`. With MIXED=1, each node starts with LAUNCHER or with OLD_LAUNCHER, the launcher of 8f42828f.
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


class MixedCluster(Cluster):
    start_lock = threading.Lock()

    def start_node(self, node):
        with self.start_lock:
            launcher = self.launcher
            # Only a cluster that the previous release has created admits its nodes.
            is_first_controller_start = node in self.controllers and node not in self.processes
            if "MIXED" in os.environ and (random.random() < 0.4 or is_first_controller_start):
                self.launcher = os.environ["OLD_LAUNCHER"]
                print(time.strftime("%T"), node, "starts with the previous release")
            super().start_node(node)
            self.launcher = launcher


class OperatorRunner(RUNNER_MODULE["FaultRunner"]):
    def run_tool(self, *arguments):
        start_time = time.monotonic()
        try:
            result = subprocess.run([os.path.abspath(self.options.launcher), *map(str, arguments), "--config", self.cluster.config_file],
                                    stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=60)
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, 124, "")
        self.record_event("command", start_time, arguments=list(map(str, arguments[:2])), exit_code=result.returncode, output=result.stdout[-400:])
        return result.returncode == 0

    def claim_controllers(self):
        controllers = self.cluster.controllers
        return self.claim_nodes(controllers, len(controllers)) if self.claimed_nodes.isdisjoint(controllers) else []

    def discard_controller(self, node):
        self.cluster.kill_node(node)
        shutil.rmtree(self.cluster.directory / "data" / node, ignore_errors=True)

    def restart_controllers(self, nodes):
        for node in nodes:
            self.cluster.start_node(node)
        self.run_tool("quorum", "status", "--wait")
        self.claimed_nodes.difference_update(self.cluster.controllers)

    def inject_operator_restore(self):
        if not (nodes := self.claim_controllers()):
            return None
        for node in nodes:
            self.discard_controller(node)

        def restore_controllers():
            data_directory = self.cluster.directory / "data" / nodes[0]
            wait_until(lambda: self.run_tool("quorum", "restore", "--into", data_directory), 120)
            self.restart_controllers(nodes)
        return nodes, restore_controllers

    def inject_operator_replace_controller(self):
        if not self.claim_controllers():
            return None
        node = self.random.choice(self.cluster.controllers + [self.cluster.find_leader()] * 2)
        self.discard_controller(node)
        return node, lambda: self.restart_controllers([node])

    def inject_operator_drain(self):
        """A drained broker is killed as soon as the command succeeds. Half of the drains meet a cancellation."""
        if not (nodes := self.claim_nodes(self.cluster.brokers)):
            return None
        broker_id, cancels = nodes[0].rsplit("-", 1)[1], self.random.random() < 0.5
        arguments = ("scale", broker_id) if nodes[0] == self.cluster.brokers[-1] else ("drain", broker_id)
        thread = threading.Thread(target=self.run_tool, args=(*arguments, "--timeout", 15))
        thread.start()
        if cancels:
            time.sleep(0.3)
            self.run_tool("drain", "--cancel", broker_id)

        def restart_broker():
            thread.join()
            self.cluster.kill_node(nodes[0])
            self.restart_nodes(nodes)
        return nodes, restart_broker

    def inject_operator_repair(self):
        return "history repair", lambda: self.run_tool("history", "repair")


RUNNER_MODULE.update(Cluster=MixedCluster, FaultRunner=OperatorRunner)
try:
    os._exit(RUNNER_MODULE["main"]())
except Exception:
    sys.excepthook(*sys.exc_info())
    os._exit(2)
