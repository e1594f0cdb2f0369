#!/usr/bin/env python3
"""J11: default franz-go and kafka-go producers send after each of several moves.
J33, with --recreate: they send after their topic's re-creation. The control leaves both triggers out.
DEFAULT_PRODUCER is the program of default_producer.go."""
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from pipeline_support import *

# The refresh timer of kafka-go is random, so only some moves stall it.
MAX_SEND_SECONDS, MOVE_COUNT = 5, 50


def find_failures(cluster, is_control, library):
    def send_record():
        start_time = time.monotonic()
        print("value", file=producer.stdin, flush=True)
        return producer.stdout.readline().strip(), round(time.monotonic() - start_time, 1)

    topic, recreates_topic, results = library, "--recreate" in sys.argv, []
    cluster.create_topic(topic, 1)
    command = [os.environ["DEFAULT_PRODUCER"], library, cluster.bootstrap.split(",")[0], topic]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as producer:
        assert send_record()[0] == "<nil>"
        if recreates_topic and not is_control:
            admin = cluster.create_admin()
            admin.delete_topics([topic])[topic].result()
            cluster.create_topic(topic, 1)
        for move_index in range(1 if recreates_topic else MOVE_COUNT):
            if not recreates_topic and not is_control:
                reassign_partitions(cluster.port, topic, {0: move_index % 3})
            time.sleep(0.2)
            results.append(send_record())
    print_line(f"{library}: {results=}")
    return [(library, error, seconds) for error, seconds in results if error != "<nil>" or seconds > MAX_SEND_SECONDS]


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster, ThreadPoolExecutor() as executor:
        failures = sum(executor.map(lambda library: find_failures(cluster, is_control, library), ("franz-go", "kafka-go")), [])
    return int(bool(failures)), f"Sends that failed or took over {MAX_SEND_SECONDS} s: {failures}"


run_script(run_scenario)
