#!/usr/bin/env python3
"""An idempotent @platformatic/kafka producer with 64 concurrent calls is measured 25 to 40 s after one reassignment. --control leaves that out.

NODE_PATH must name the node_modules directory of version 2.20.0.
"""
import statistics
import sys
from collections import Counter
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 12)
        producer = subprocess.Popen([SOURCE_DIRECTORY.parent.parent / ".tools/platformatic/bin/node", SOURCE_DIRECTORY / "concurrent_client.cjs", "64", "produce",
                                     cluster.bootstrap, "events"], stdout=open(directory / "calls", "w"))
        try:
            time.sleep(12)
            if not is_control:
                leader_ids = cluster.get_leader_ids("events")
                reassign_partitions(cluster.port, "events", {0: next(leader_id for leader_id in leader_ids.values() if leader_id != leader_ids[0])})
            time.sleep(25)
            start_time_ms = time.time() * 1000
            time.sleep(15)
        finally:
            producer.kill()
        calls = [line.split(" ", 3) for line in (directory / "calls").read_text().split("\n")[:-1]]
        durations_ms = [int(end_ms) - int(start_ms) for _, start_ms, end_ms, _ in calls if int(end_ms) > start_time_ms]
        for broker_id in range(3):
            metrics = cluster.fetch_page(f"broker-{broker_id}", "/metrics") or ""
            print_line([line for line in metrics.splitlines() if 'error="' in line and not line.endswith((" 0", " 0.0"))])
        median_ms = statistics.median(durations_ms)
        return int(median_ms > 1000), f"call_count={len(durations_ms)} median_ms={median_ms} max_ms={max(durations_ms)} outcomes={dict(Counter(outcome for *_, outcome in calls))}"


run_script(run_scenario)
