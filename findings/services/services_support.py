"""Shared by the scripts. Each takes LAUNCHER PORT DIRECTORY [--control]."""
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../operator"))
from support import *


class Load:
    """An idempotent producer that records the key of each acknowledged offset."""

    def __init__(self, cluster, topic, partition_count, value_bytes=1000, records_per_second=200):
        self.cluster, self.topic = cluster, topic
        self.acknowledged = [{} for _ in range(partition_count)]
        self.last_ack_times = [time.monotonic()] * partition_count
        self.max_latency_seconds, self.error_count, self.running = 0, 0, True
        cluster.create_topic(topic, partition_count)
        self.producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0,
                                  "message.timeout.ms": 900_000, "topic.metadata.refresh.interval.ms": 2000})
        self.thread = threading.Thread(target=self.send_records, args=(value_bytes, records_per_second), daemon=True)
        self.thread.start()

    def send_records(self, value_bytes, records_per_second):
        record_number = 0
        while self.running:
            if len(self.producer) < 50_000:
                self.producer.produce(self.topic, b"%d:" % record_number + os.urandom(value_bytes),
                                      partition=record_number % len(self.acknowledged), on_delivery=self.record_delivery)
                record_number += 1
            self.producer.poll(0)
            time.sleep(1 / records_per_second)

    def record_delivery(self, error, message):
        if error:
            self.error_count += 1
            return
        self.last_ack_times[message.partition()] = time.monotonic()
        self.max_latency_seconds = max(self.max_latency_seconds, message.latency())
        if message.offset() is not None and message.offset() >= 0:
            self.error_count += message.offset() in self.acknowledged[message.partition()]
            self.acknowledged[message.partition()][message.offset()] = message.value()

    def count_stalled_partitions(self, seconds=3):
        return sum(time.monotonic() - ack_time > seconds for ack_time in self.last_ack_times)

    def verify_records(self):
        """Stops the load, and returns the number of violations."""
        self.running = False
        self.thread.join()
        counts = {"unsent": self.producer.flush(90), "failed": self.error_count, "missing": 0, "disordered": 0, "unreadable": 0}
        for partition, acknowledged in enumerate(self.acknowledged):
            stored, reached_end = self.cluster.read_partition(self.topic, partition, 20)
            counts["unreadable"] += not reached_end
            counts["missing"] += count_missing(acknowledged, stored)
            counts["disordered"] += sum(int(value.split(b":")[0]) != partition + offset * len(self.acknowledged) for offset, value in stored.items())
        log_line(f"acknowledged={sum(map(len, self.acknowledged))} max_latency_seconds={self.max_latency_seconds:.1f}", counts)
        return sum(counts.values())


def list_volume_tokens(cluster, service_index):
    """Returns the client tokens in a volume service's directory, without the cluster id."""
    tokens = []
    for path in (cluster.get_node_directory(f"volume-service-{service_index}") / "data" / "volumes").glob("*.state"):
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            continue
        if match := re.search(rb"mirror-[\w-]{22}(-\d+-\d+)", content):
            tokens.append("mirror" + match[1].decode())
        else:
            tokens.append("wal")
    return sorted(tokens)


def start_node(cluster, role, node_id):
    return cluster.run_command("restart", role, node_id, "--timeout", 20, logs=False)
