#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# retries-1: the partition moves after a transaction's first batch. franz-go aborts, purges the topic and commits the same records.
# --control leaves out the move. TRANSACTION_REPLAY is the program of transaction_replay.go.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from pipeline_support import *

RECORD_COUNT, TOPIC_COUNT = 20, 3


def count_lost_records(cluster, topic, is_control):
    cluster.create_topic(topic, 1)
    command = [os.environ["TRANSACTION_REPLAY"], cluster.bootstrap, topic, str(RECORD_COUNT)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as producer:
        try:
            assert producer.stdout.readline() == "stored\n"
            if not is_control:
                target_id = 1 - cluster.get_leader_ids(topic)[0]
                reassign_partitions(cluster.port, topic, {0: target_id})
                assert wait_until(lambda: cluster.get_leader_ids(topic)[0] == target_id, 20), "The partition did not move"
            lines = producer.communicate("\n", timeout=60)[0].splitlines()
        finally:
            producer.kill()
    assert producer.returncode == 0, f"The producer exited with {producer.returncode}"
    committed_values = {line.split()[1] for line in lines if line.startswith("acknowledged")} if lines[-1] == "commit <nil>" else set()
    time.sleep(1)
    read_values = {message.value().decode() for message in read_topic(cluster.bootstrap, topic, 1)}
    print_line(f"{topic}: committed={len(committed_values)} read={len(read_values)} first_line={lines[0]!r} last_line={lines[-1]!r}")
    return len(committed_values - read_values)


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 2) as cluster:
        lost_counts = [count_lost_records(cluster, f"topic-{index}", is_control) for index in range(TOPIC_COUNT)]
        return int(any(lost_counts)), f"Committed records that a read_committed consumer lacks, for each topic: {lost_counts}"


run_script(run_scenario)
