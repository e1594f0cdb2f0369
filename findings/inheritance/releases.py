"""Restarts single brokers of a local cluster with either release, and sends the group requests of old clients."""
import io
import os
import signal
import struct
import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import BrokerConnection, Cluster, encode_string, print_event, wait_until

NEW_LAUNCHER = str(Path(sys.argv[1]).resolve())
OLD_LAUNCHER = str(Path(os.environ["OLD_LAUNCHER"]).resolve())
DAY_MS = 86_400_000


class MixedCluster(Cluster):
    """Starts with OLD_LAUNCHER."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.launcher, self.processes, self.broker_arguments = OLD_LAUNCHER, {}, {}

    def __exit__(self, *_):
        for process in self.processes.values():
            process.kill()
            process.wait()
        super().__exit__()

    def stop_broker(self, broker, signal_number=signal.SIGKILL):
        if broker in self.processes:
            self.processes[broker].send_signal(signal_number)
            self.processes.pop(broker).wait(150)
            return
        words = Path(f"/proc/{self.find_process_id(broker)}/cmdline").read_text().split("\0")[:-1]
        self.broker_arguments[broker] = words[words.index("broker"):]
        self.send_signal(broker, signal_number)
        wait_until(lambda: not self.find_process_id(broker), 150, f"the exit of {broker}", 0.1)

    def start_broker(self, broker, launcher):
        log = (self.directory / "nodes" / broker / "node.log").open("a")
        self.processes[broker] = subprocess.Popen([launcher, *self.broker_arguments[broker]], stdout=log, stderr=log, cwd=self.directory)
        wait_until(lambda: self.get_metrics(broker), 60, f"the start of {broker}")
        print_event(f"Started {broker} with the {'previous' if launcher == OLD_LAUNCHER else 'new'} release")

    def restart_broker(self, broker, launcher, signal_number=signal.SIGKILL):
        self.stop_broker(broker, signal_number)
        self.start_broker(broker, launcher)

    def fetch_offset(self, group, topic, partition=0, timeout_seconds=60):
        """Asks each broker until one answers as the coordinator."""
        def query_brokers():
            for broker in self.list_brokers():
                try:
                    response = BrokerConnection(self.nodes[broker]["address"], 5).call_api(
                        9, 2, encode_string(group) + struct.pack(">i", 1) + encode_string(topic) + struct.pack(">ii", 1, partition))
                except OSError:
                    continue
                if response[-4:] == bytes(4) and len(response) > 6:
                    return struct.unpack_from(">q", response, 14 + len(topic))
            return None

        return wait_until(query_brokers, timeout_seconds, f"a coordinator of {group=}", 0.1)[0]


def commit_offsets(connection, group, topic, partitions, offset, retention_ms, generation=-1, member=""):
    """Sends OffsetCommit version 2, and returns the set of its error codes."""
    entries = b"".join(struct.pack(">iqh", partition, offset, 0) for partition in partitions)
    response = connection.call_api(8, 2, encode_string(group) + struct.pack(">i", generation) + encode_string(member)
                                   + struct.pack(">qi", retention_ms, 1) + encode_string(topic) + struct.pack(">i", len(partitions)) + entries)
    return {error_code for _, error_code in struct.iter_unpack(">ih", response[10 + len(topic):])}


def commit_as_member(connection, group, topic, offset, retention_ms):
    """Joins the group, commits partition 0, and leaves."""
    subscription = struct.pack(">hi", 0, 1) + encode_string(topic) + struct.pack(">i", -1)
    response = io.BytesIO(connection.call_api(11, 0, encode_string(group) + struct.pack(">i", 30000) + encode_string("") + encode_string("consumer")
                                              + struct.pack(">i", 1) + encode_string("range") + struct.pack(">i", len(subscription)) + subscription))
    error_code, generation = struct.unpack(">hi", response.read(6))
    assert error_code == 0, f"JoinGroup has {error_code=}"
    member = [response.read(struct.unpack(">h", response.read(2))[0]).decode() for _ in range(3)][2]
    assert connection.call_api(14, 0, encode_string(group) + struct.pack(">i", generation) + encode_string(member) + bytes(4))[:2] == bytes(2)
    assert commit_offsets(connection, group, topic, [0], offset, retention_ms, generation, member) == {0}
    assert connection.call_api(13, 0, encode_string(group) + encode_string(member)) == bytes(2)
