#!/usr/bin/env python3
"""A restore with its own controller.addresses fences a live cluster if the volume service pauses for 3.5 s while it looks for heartbeats.

The proxy only shows when the restore's reads have ended. With --control, the volume service does not pause.
"""
import os
import select
import socket
import socketserver
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

ATTEMPT_COUNT = 5
BLOCK_SIZE_BYTES = 4096


def start_proxy(port, target_port):
    """Returns a list that receives the time of each response with a block."""
    read_times = []

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with socket.create_connection(("127.0.0.1", target_port)) as target:
                while data := (source := select.select([self.request, target], [], [])[0][0]).recv(1 << 20):
                    (self.request if source is target else target).sendall(data)
                    if source is target and len(data) >= BLOCK_SIZE_BYTES:
                        read_times.append(time.monotonic())

    socketserver.ThreadingTCPServer.allow_reuse_address = True
    threading.Thread(target=socketserver.ThreadingTCPServer(("127.0.0.1", port), Handler).serve_forever, daemon=True).start()
    return read_times


def reproduce_fence(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB"})
    read_times = start_proxy(cluster.port + 61, cluster.port + 33)
    settings_path = cluster.write_settings("copy", "controller-0", {
        "controller.addresses": f"127.0.0.1:{cluster.port + 25}", "host.id": "copy", "volume.service.addresses": f"127.0.0.1:{cluster.port + 61}"})
    command = [cluster.launcher, "quorum", "restore", "--config", settings_path, "--into", cluster.root_directory / "copy"]
    for attempt_index in range(ATTEMPT_COUNT):
        read_times.clear()
        process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.extra_processes.append(process)
        if not is_control:
            wait_until(lambda: len(read_times) > 4 and time.monotonic() - read_times[-1] > 0.15, 60, 0.01)
            cluster.send_signal("volume-service-0", signal.SIGSTOP)
            time.sleep(3.5)
            cluster.send_signal("volume-service-0", signal.SIGCONT)
        log_line(process.communicate(timeout=90)[0].strip())
        if process.returncode == 0:
            time.sleep(3)
            exit_code = cluster.run_command("quorum", "status").returncode
            return BUG, f"Attempt {attempt_index + 1} succeeded beside the live cluster, whose `quorum status` then exited with {exit_code}."
    return HOLDS, f"All {ATTEMPT_COUNT} restores were refused."


run_reproduction(reproduce_fence)
