#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two transactions overlap on one partition, and the later one aborts first. A default KafkaJS consumer then reads the partition.
# With --control, they abort in the order of their starts. With PEER_BOOTSTRAP, the script runs against that cluster.
import os
import re
import subprocess
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path.insert(0, str(FINDINGS_DIRECTORY / "history"))
from support import IS_CONTROL, Cluster, Producer, run_scenario, send_record


def check_consumer(bootstrap):
    config = {"bootstrap.servers": bootstrap, "log_level": 0}
    producers = [Producer({**config, "transactional.id": name}) for name in ("first", "second")]
    for producer in producers:
        producer.init_transactions(60)
        producer.begin_transaction()
        for _ in range(5):
            send_record(producer, "events", None, b"aborted")
    for producer in producers if IS_CONTROL else reversed(producers):
        producer.abort_transaction(30)
        time.sleep(1)
    committed_offset = send_record(Producer(config), "events", None, b"committed")
    output = subprocess.check_output(["node", FINDINGS_DIRECTORY / "bucket/kafkajs_reader.js", bootstrap, "15"], text=True,
                                     env={**os.environ, "NODE_PATH": str(FINDINGS_DIRECTORY / "../.tools/node_modules")})
    offsets = [int(offset) for offset in re.findall(r"^offset=(\d+)", output, re.M)]
    assert committed_offset in offsets, f"KafkaJS did not reach {committed_offset=}: {output}"
    return offsets != [committed_offset], f"KafkaJS received {offsets=}; expected only {committed_offset=}"


def run_test():
    if "PEER_BOOTSTRAP" in os.environ:
        return check_consumer(os.environ["PEER_BOOTSTRAP"])
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        return check_consumer(cluster.bootstrap)


run_scenario(run_test)
