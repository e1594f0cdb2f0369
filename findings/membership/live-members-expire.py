#!/usr/bin/env python3
"""Moves every coordinator MOVE_COUNT times, INTERVAL_SECONDS apart, under live Java consumers.

--control moves them once.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from pipeline_support import *

MOVE_COUNT, INTERVAL_SECONDS = int(os.environ.get("MOVE_COUNT", 6)), float(os.environ.get("INTERVAL_SECONDS", 3))


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("input", 3)
        process = subprocess.Popen(create_java_command(directory, "info") + [SCRIPT_DIRECTORY.parent / "membership/LiveMembers.java", cluster.bootstrap],
                                   stdout=subprocess.PIPE, stderr=open(directory / "client.log", "w"))
        try:
            assert process.stdout.readline(), "LiveMembers.java did not start"
            time.sleep(10)
            for move in range(1 if is_control else MOVE_COUNT):
                reassign_partitions(port, "__consumer_offsets", {index: (index + move) % 3 for index in range(50)})
                time.sleep(INTERVAL_SECONDS)
            time.sleep(8)
            records = list(read_topic(cluster.bootstrap, "__consumer_offsets", 50))
        finally:
            process.kill()
        generations = {}
        for message in records:
            if message.key()[:2] == b"\0\2" and b"consumer" in message.value():
                start = message.value().index(b"consumer") + 8
                generations[message.key()[4:].decode()] = int.from_bytes(message.value()[start:start + 4])
        rebalanced = sorted(group_id for group_id, generation in generations.items() if generation > 1)
        return int(bool(rebalanced)), f"{len(rebalanced)} of {len(generations)} groups rebalanced: {rebalanced}"


run_script(run_scenario)
