"""Shared by the scripts of degraded-broker detection. Each takes LAUNCHER PORT DIRECTORY [--control]."""
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from sandbox import CLIENTS, Cluster, run_command, run_reproduction, wait_until

PARTITION_COUNT = 96
OTHER_CLIENTS = "clients-1"
PRODUCER_PROGRAM = """
import sys, time
from confluent_kafka import Producer
bootstrap, topic, interval_seconds, *partitions = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "log_level": 0})
while True:
    for partition in partitions:
        producer.produce(topic, "value", partition=int(partition))
    time.sleep(float(interval_seconds))
    producer.poll(0)
"""


def create_topic(cluster, topic, partition_count):
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    admin.create_topics([NewTopic(topic, partition_count)])[topic].result(60)


def start_cluster(launcher, port, directory, **options):
    cluster = Cluster(launcher, port, directory, controller_count=1, **options).start_nodes()
    create_topic(cluster, "events", PARTITION_COUNT)
    return cluster


def run_on_host(host, script):
    return run_command("nsenter", f"--net=/run/netns/{host}", "sh", "-euc", script)


def start_program(host, program, *arguments):
    return subprocess.Popen(["nsenter", f"--net=/run/netns/{host}", sys.executable, "-c", program, *map(str, arguments)])


def limit_rate(cluster, source, destinations, rate):
    """Limits the packets from source to destinations to rate, and returns the function that removes the limit."""
    run_on_host(source, "\n".join([
        "tc qdisc add dev eth0 root handle 1: htb", f"tc class add dev eth0 parent 1: classid 1:4 htb rate {rate}",
        *(f"tc filter add dev eth0 parent 1: protocol ip u32 match ip dst {cluster.addresses[host]} flowid 1:4"
          for host in destinations)]))
    return lambda: run_on_host(source, "tc qdisc del dev eth0 root")


def list_weight_changes(cluster):
    """Returns (time, weight_percent, broker_id, cause) for each change that the controller logged."""
    return re.findall(r"(\d\d:\d\d:\d\d).*weightPercent=(\d+) for brokerId=(\d+) with cause=(\w+)",
                      (cluster.directory / "controller-0.log").read_text())


def list_evacuated_ids(cluster):
    return [int(broker_id) for _, weight, broker_id, _ in list_weight_changes(cluster) if weight == "0"]


class SteadyLoad:
    """Writes four records per second to each partition of "events", and records the longest time without an acknowledgement."""

    def __init__(self, cluster):
        self.producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "enable.idempotence": True,
                                  "topic.metadata.refresh.interval.ms": 2000})
        self.acknowledgement_times = [time.monotonic()] * PARTITION_COUNT
        self.max_stall_seconds = 0
        threading.Thread(target=self.write_records, daemon=True).start()

    def record_delivery(self, error, message):
        if not error:
            self.acknowledgement_times[message.partition()] = time.monotonic()

    def write_records(self):
        while True:
            for index in range(PARTITION_COUNT):
                self.producer.produce("events", "value", partition=index, on_delivery=self.record_delivery)
            time.sleep(0.25)
            self.producer.poll(0)
            self.max_stall_seconds = max(self.max_stall_seconds, time.monotonic() - min(self.acknowledgement_times))

    def count_stalled_partitions(self, min_seconds):
        return sum(time.monotonic() - last_time > min_seconds for last_time in self.acknowledgement_times)
