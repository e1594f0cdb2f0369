"""Runs librdkafka group members, and moves their coordinator."""
import runpy
import sys
import threading
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / name) for name in ("../history", "../record", "../inheritance")]
from support import wait_until

PROTOCOL = runpy.run_path(str(SCRIPT_DIRECTORY / "../coordinators/support.py"))


def create_client(cluster, timeout_seconds=10):
    return PROTOCOL["ProtocolClient"]([cluster.nodes[name]["address"] for name in cluster.list_brokers()], timeout_seconds)


def move_coordinator(cluster, group, target_id=None):
    client = create_client(cluster)
    source_id = client.find_coordinator(group)[0]
    if target_id is None:
        target_id = next(cluster.nodes[name]["id"] for name in cluster.list_brokers() if cluster.nodes[name]["id"] != source_id)
    client.start_move("__consumer_offsets", PROTOCOL["get_coordinator_partition"](group), target_id)
    wait_until(lambda: client.find_coordinator(group)[0] == target_id, 30, f"coordinator={target_id}", 0.02)


class Member(threading.Thread):
    """Polls the topic "events", and records the errors that poll() returns."""

    def __init__(self, cluster, group, config):
        super().__init__(daemon=True)
        self.consumer = cluster.create_consumer({"group.id": group, "enable.partition.eof": False, **config})
        self.errors, self.partitions, self.closing = [], [], False
        self.start()

    def run(self):
        self.consumer.subscribe(["events"])
        while not self.closing:
            message = self.consumer.poll(0.1)
            if message is not None and message.error():
                self.errors.append(message.error())
            self.partitions = [entry.partition for entry in self.consumer.assignment()]
        self.consumer.close()

    def close_consumer(self):
        self.closing = True
        self.join(60)
        assert not self.is_alive(), "close() did not return in 60 s"
