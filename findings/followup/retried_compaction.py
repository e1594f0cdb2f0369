#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Key compaction fails at a corrupt extent in three topics. One is then emptied, one is repaired, and one is repaired after its
# min.compaction.lag.ms was raised. The retried passes must end, and keep the right records. --control damages nothing.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, run_scenario, send_record, wait_until

RECORD_COUNT = 100
TOPICS = ("emptied", "repaired", "delayed")


def check_passes():
    def write_bytes(topics, mask):
        for topic, path, position in positions:
            if topic in topics and path.exists():
                with open(path, "r+b") as file:
                    os.pwrite(file.fileno(), bytes([markers[topic][0] ^ mask]), position)

    with Cluster({"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "history.poll.interval.ms": 1000, "history.index.interval.ms": 5000}) as cluster:
        markers, producer = {topic: os.urandom(32) for topic in TOPICS}, cluster.create_producer()
        for topic in TOPICS:
            cluster.create_topic(topic, 1, {"cleanup.policy": "compact,delete", "min.compaction.lag.ms": 3_600_000})
            for index in range(RECORD_COUNT):
                send_record(producer, topic, f"key-{index % 2}", (b"" if index else markers[topic]) + os.urandom(60_000))
        time.sleep(15)
        positions = [(topic, path, path.read_bytes().index(markers[topic])) for topic in TOPICS for path in cluster.find_objects(markers[topic])]
        write_bytes(TOPICS, 0 if IS_CONTROL else 0xFF)
        for topic in TOPICS[:2] if IS_CONTROL else TOPICS:
            cluster.alter_topic(topic, {"min.compaction.lag.ms": 0})
        wait_until(lambda: IS_CONTROL or cluster.run_command("history", "jobs").stdout.count("KEY_COMPACTION") == 3, 200, "three failures", 4)
        cluster.delete_records("emptied", {0: RECORD_COUNT})
        cluster.alter_topic("delayed", {"min.compaction.lag.ms": 3_600_000})
        time.sleep(15)
        write_bytes(TOPICS[1:], 0)
        time.sleep(25)
        send_record(producer, "emptied", "key-0", "value")
        pass_count = cluster.sum_metrics("tidelog_history_jobs_total", "KeyCompaction")
        assert pass_count, "No pass was counted"
        time.sleep(20)
        added_pass_count = cluster.sum_metrics("tidelog_history_jobs_total", "KeyCompaction") - pass_count
        offsets = [[offset for offset, _, _ in cluster.read_partition(topic)] for topic in TOPICS]
        exit_codes = [cluster.run_command(*command).returncode for command in (("status", "--check"), ("history", "verify", "--read-data"))]
    # The record of `emptied` may cause one pass.
    failed = added_pass_count > 1 or any(exit_codes) or offsets != [[100], [98, 99], list(range(RECORD_COUNT))]
    return failed, f"{added_pass_count=} {exit_codes=} record_counts={list(map(len, offsets))}"


run_scenario(check_passes)
