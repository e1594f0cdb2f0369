#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# An aborted transaction has records with the 32-bit keys 0 to 9. A default KafkaJS consumer then reads the partition.
# With --control, the keys are 1 to 10.
import os
import subprocess
import sys
import time
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(SOURCE_DIRECTORY / "../history"))
from support import IS_CONTROL, Cluster, run_scenario, send_record


def run_test():
    with Cluster({"memory.bytes": "2GiB"}) as cluster:
        cluster.create_topic("events")
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(60)
        producer.begin_transaction()
        for index in range(10):
            send_record(producer, "events", (index + IS_CONTROL).to_bytes(4, "big"), b"aborted")
        producer.abort_transaction(30)
        time.sleep(1)
        send_record(cluster.create_producer(), "events", None, b"end")
        output = subprocess.check_output(["node", SOURCE_DIRECTORY / "kafkajs_reader.js", cluster.bootstrap, "events", "1048576"], text=True,
                                         timeout=60, env={**os.environ, "NODE_PATH": str(SOURCE_DIRECTORY / "../../.tools/node_modules")})
        return "aborted" in output, f"KafkaJS received {output.count('aborted')} aborted records; expected 0"


run_scenario(run_test)
