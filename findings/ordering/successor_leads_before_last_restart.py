#!/usr/bin/python3
"""Controller 2 is replaced at a new address. Controller 0 has restarted with the new list, and controller 1 has stopped for its restart.

Controller 0 pauses until the successor leads. A client then creates a topic. With --control, controller 1 starts again first.
"""
import re
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))
from support import BUG, HOLDS, UNKNOWN, KafkaException, log_line, run_program, run_reproduction, wait_until

MAX_CREATION_COUNT = 1  # Each call has a timeout of 30 s.


def reproduce_unreachable_leader(cluster, is_control):
    cluster.start_cluster(settings={"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("events", 6)
    settings_text = (cluster.get_node_directory("broker-0") / "node.properties").read_text()
    new_port = cluster.port + 68
    old_addresses = re.search(r"(?m)^controller\.addresses=(.*)$", settings_text)[1].split(",")
    new_list = {"controller.addresses": ",".join([*old_addresses[:2], f"127.0.0.1:{new_port}"])}

    def get_quorum_status(*options):
        return run_program([cluster.launcher, "quorum", "status", *options, "--config", cluster.root_directory / "controller-2.properties"], 40)

    def find_leader_id():
        return int(wait_until(lambda: re.search(r"Controller (\d) at \S+ leader,", get_quorum_status().stdout), 30)[1])

    controllers = {}
    for node_id in (2, 0, 1):
        name = f"controller-{node_id}"
        cluster.stop_node(name, signal.SIGTERM)
        if node_id == 1 and not is_control:
            break
        overrides = {"rpc.port": new_port, "data.directory": cluster.root_directory / "successor"} if node_id == 2 else {}
        controllers[node_id] = cluster.start_extra_node("controller", name, name, new_list | overrides)
        wait_until(lambda: not re.search("unreachable|gate", get_quorum_status().stdout), 30)
    for _ in range(0 if is_control else 7):
        if (leader_id := find_leader_id()) == 2:
            break
        log_line(f"Pausing the leader, controller {leader_id}.")
        controllers[leader_id].send_signal(signal.SIGSTOP)
        time.sleep(3)
        controllers[leader_id].send_signal(signal.SIGCONT)
    else:
        if find_leader_id() != 2 and not is_control:
            return UNKNOWN, "The successor won no election."

    for attempt in range(MAX_CREATION_COUNT):
        try:
            cluster.create_topic(f"later-{attempt}")
            return HOLDS, f"CreateTopics succeeded while controller {find_leader_id()} leads."
        except KafkaException as error:
            log_line("CreateTopics failed:", error)
    return BUG, f"CreateTopics still fails 30 s after the last pause. `quorum status` exits with {get_quorum_status().returncode}."


run_reproduction(reproduce_unreachable_leader)
