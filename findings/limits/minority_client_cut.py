#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J25: one of two client hosts cannot reach broker 0, also after that broker's restart. The control has no cut.
import re
import subprocess
import time

from limits_support import *

PARTITION_COUNT = 96
MAX_STALL_SECONDS = 25
OTHER_HOST_PROGRAM = """
import sys, time
from confluent_kafka import Producer
producer = Producer({"bootstrap.servers": sys.argv[1], "log_level": 0})
while True:
    for index in range(96):
        producer.produce("events", "value", partition=index)
    time.sleep(0.25)
    producer.poll(0)
"""


def reproduce_bug(launcher, port, directory, is_control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    admin = AdminClient(create_client_config(cluster))
    admin.create_topics([NewTopic(TOPIC, PARTITION_COUNT)])[TOPIC].result(60)
    subprocess.Popen(["nsenter", "--net=/run/netns/clients-1", sys.executable, "-c", OTHER_HOST_PROGRAM,
                      cluster.get_kafka_address("broker-2")])
    producer = create_producer(cluster, {"topic.metadata.refresh.interval.ms": 2000})
    acknowledgement_times = dict.fromkeys(range(PARTITION_COUNT), time.monotonic())

    def record_delivery(error, message):
        if not error:
            acknowledgement_times[message.partition()] = time.monotonic()

    def measure_longest_stall(duration_seconds):
        deadline, stall_seconds = time.monotonic() + duration_seconds, 0
        while time.monotonic() < deadline:
            for index in range(PARTITION_COUNT):
                producer.produce(TOPIC, "value", partition=index, on_delivery=record_delivery)
            time.sleep(0.25)
            producer.poll(0)
            stall_seconds = max(stall_seconds, time.monotonic() - min(acknowledgement_times.values()))
        return stall_seconds

    measure_longest_stall(10)
    if not is_control:
        cluster.filter_packets(["broker-0"], [CLIENTS], both_directions=True)
    cut_stall_seconds = measure_longest_stall(20)
    cluster.kill_node("broker-0")
    cluster.start_node("broker-0")
    trial_stall_seconds = measure_longest_stall(60)
    print("Weights:", re.findall(r"weightPercent=\d+ for brokerId=\d+", (directory / "controller-0.log").read_text()))
    return max(cut_stall_seconds, trial_stall_seconds) > MAX_STALL_SECONDS, (
        f"the longest stall was {cut_stall_seconds:.1f} s after the cut, and {trial_stall_seconds:.1f} s after the restart")


run_reproduction(reproduce_bug)
