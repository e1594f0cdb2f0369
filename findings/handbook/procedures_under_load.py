#!/usr/bin/env python3
"""Runs the operator's procedures in sequence under the recorder of ../record/run, and takes its arguments.

STEPS lists the methods of ProcedureRunner to call. If it has `upgrade_nodes`, the cluster starts with OLD_LAUNCHER, the launcher of 8f42828f.
"""
import os
import re
import runpy
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
RECORD_DIRECTORY = Path(__file__).resolve().parent / "../record"
sys.path.insert(0, str(RECORD_DIRECTORY))
from sandbox import Cluster, run_command, wait_until

RUNNER_MODULE = runpy.run_path(str(RECORD_DIRECTORY / "run"))["main"].__globals__
STEPS = os.environ.get("STEPS", "upgrade_nodes restore_controllers roll_back_nodes upgrade_nodes finish_upgrade restore_controllers").split()


class ResizableCluster(Cluster):
    def __init__(self, *arguments, **options):
        super().__init__(*arguments, controller_count=5, **options)
        self.set_controller_count(3)
        self.node_launcher = os.environ["OLD_LAUNCHER"] if "upgrade_nodes" in STEPS else self.launcher

    def set_controller_count(self, controller_count):
        self.controllers = [f"controller-{index}" for index in range(controller_count)]
        self.nodes = self.brokers + self.controllers + self.volume_services + ["object-service-0"]
        addresses = ",".join(f"{self.addresses[node]}:{self.port + 1}" for node in self.controllers)
        self.config_file.write_text(re.sub("controller.addresses=.*", f"controller.addresses={addresses}", self.config_file.read_text()))

    def start_node(self, node):
        tool_launcher, self.launcher = self.launcher, self.node_launcher
        super().start_node(node)
        self.launcher = tool_launcher


class ProcedureRunner(RUNNER_MODULE["FaultRunner"]):
    def start_tool(self, *arguments):
        return subprocess.Popen([self.cluster.launcher, *map(str, arguments), "--config", self.cluster.config_file],
                                stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def await_tool(self, process, timeout_seconds=100):
        start_time = time.monotonic()
        try:
            output = process.communicate(timeout=timeout_seconds)[0]
        except subprocess.TimeoutExpired:
            process.kill()
            output = process.communicate()[0]
        self.record_event("command", start_time, arguments=process.args[1:-2][:3], exit_code=process.returncode, output=output[-2000:])
        return process.returncode == 0

    def run_tool(self, *arguments):
        return self.await_tool(self.start_tool(*arguments))

    def restart_node(self, node, shutdown_timeout_seconds=150):
        start_time = time.monotonic()
        self.cluster.send_signal(node, signal.SIGTERM)
        wait_until(lambda: self.cluster.processes[node].poll() is not None, shutdown_timeout_seconds)
        self.cluster.kill_node(node)
        exit_code = self.cluster.processes[node].returncode
        self.cluster.start_node(node)
        is_healthy = wait_until(lambda: self.cluster.is_healthy(node), 60)
        self.record_event("command", start_time, restarted=node, exit_code=exit_code, is_healthy=is_healthy)

    def roll_nodes(self, launcher):
        """A quarter of the nodes are killed during their shutdown."""
        self.cluster.node_launcher = launcher
        for node in self.random.sample(self.cluster.nodes, len(self.cluster.nodes)):
            self.restart_node(node, self.random.choice([0.3, 150, 150, 150]))

    def upgrade_nodes(self):
        self.roll_nodes(self.cluster.launcher)

    def roll_back_nodes(self):
        self.roll_nodes(os.environ["OLD_LAUNCHER"])

    def finish_upgrade(self):
        leader, process = self.cluster.find_leader(), self.start_tool("finish-upgrade")
        time.sleep(self.random.uniform(0.8, 1.6))
        self.restart_node(leader, 0)
        self.await_tool(process)
        self.run_tool("finish-upgrade")

    def discard_controller(self, node):
        self.cluster.kill_node(node)
        del self.cluster.processes[node]
        shutil.rmtree(self.cluster.directory / "data" / node)

    def restore_controllers(self, controller_count=3):
        """Kills the first two attempts, and the restored controller during its first start."""
        for node in self.cluster.controllers:
            self.discard_controller(node)
        self.cluster.set_controller_count(int(controller_count))
        for timeout_seconds in (self.random.uniform(3.5, 5), self.random.uniform(4, 6), 100):
            restored_node = self.random.choice(self.cluster.controllers)
            data_directory = self.cluster.directory / "data" / restored_node
            self.await_tool(self.start_tool("quorum", "restore", "--into", data_directory), timeout_seconds)
            if timeout_seconds < 100:
                shutil.rmtree(data_directory, ignore_errors=True)
        for node in self.cluster.controllers:
            self.cluster.start_node(node)
        time.sleep(self.random.uniform(2, 6))
        self.restart_node(restored_node, 0)
        self.run_tool("quorum", "status", "--wait")

    def upgrade_node(self, node):
        """Later starts use the previous release again."""
        self.cluster.node_launcher = self.cluster.launcher
        self.restart_node(node)
        self.cluster.node_launcher = os.environ["OLD_LAUNCHER"]

    def restore_directories(self, directory_count):
        """Runs a restore for each of `directory_count` controllers. The others keep their former directories."""
        for node in self.cluster.controllers:
            self.cluster.kill_node(node)
        for node in self.random.sample(self.cluster.controllers, int(directory_count)):
            shutil.rmtree(self.cluster.directory / "data" / node)
            self.run_tool("quorum", "restore", "--into", self.cluster.directory / "data" / node)
        for node in self.cluster.controllers:
            self.cluster.start_node(node)
        self.run_tool("quorum", "status", "--wait")

    def replace_controller(self, address_suffix=None):
        node = self.random.choice(self.cluster.controllers + [self.cluster.find_leader()])
        self.discard_controller(node)
        if address_suffix:
            run_command("ip", "-n", node, "address", "flush", "dev", "eth0")
            self.cluster.addresses[node] = f"10.77.0.{address_suffix}"
            run_command("ip", "-n", node, "address", "add", f"{self.cluster.addresses[node]}/24", "dev", "eth0")
            self.cluster.set_controller_count(len(self.cluster.controllers))
        self.cluster.start_node(node)
        for other_node in self.cluster.controllers:
            if address_suffix and other_node != node:
                self.restart_node(other_node)
        self.run_tool("quorum", "status", "--wait")

    def restart_brokers(self):
        for node in self.cluster.brokers:
            self.restart_node(node)

    def drain_broker(self, interruption="cancel"):
        node = self.random.choice(self.cluster.brokers)
        process = self.start_tool("drain", node[-1])
        time.sleep(self.random.uniform(0.8, 1.5))
        if interruption == "cancel":
            self.run_tool("drain", "--cancel", node[-1])
        elif interruption == "kill":
            self.cluster.kill_node(node)
        elif interruption == "election":
            self.restart_node(self.cluster.find_leader(), 0)
        else:
            self.restore_controllers(len(self.cluster.controllers))
        self.await_tool(process)
        self.run_tool("drain", node[-1])
        self.restart_node(node, 10)

    def run_rounds(self):
        for step in STEPS:
            if not self.await_progress():
                return
            start_time = time.monotonic()
            self.record_event("fault_start", start_time, name=step, description=step)
            name, *arguments = step.split(":")
            getattr(self, name)(*arguments)
            self.record_event("fault", start_time, name=step, description=step)
        self.await_progress()
        self.run_tool("status", "--check")


RUNNER_MODULE.update(Cluster=ResizableCluster, FaultRunner=ProcedureRunner)
try:
    os._exit(RUNNER_MODULE["main"]())
except Exception:
    sys.excepthook(*sys.exc_info())
    os._exit(2)
