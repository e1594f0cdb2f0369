#!/usr/bin/env python3
"""Two @platformatic/kafka producers with one new transactional id begin before either sends. --control gives them different ids.

--kafka runs it on Apache Kafka. NODE_PATH selects another version of the client.
"""
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from confluent_kafka import Producer
from pipeline_support import *

TOOL_DIRECTORY = SOURCE_DIRECTORY.parent.parent / ".tools/platformatic"


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 1)
        # Creates __transaction_state, for which the client's retries may be too few.
        Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "setup"}).init_transactions(60)
        time.sleep(3)
        output = subprocess.check_output([TOOL_DIRECTORY / "bin/node", SOURCE_DIRECTORY / "two_instances.cjs", cluster.bootstrap, "orders", "other" if is_control else "orders"],
                                         env={"NODE_PATH": str(TOOL_DIRECTORY / "node_modules")} | os.environ, text=True, timeout=120)
        time.sleep(2)
        committed_values, stored_values = output.split(), [message.value().decode() for message in read_topic(cluster.bootstrap, "events", 1)]
        assert committed_values, "No commit succeeded"
        return int(committed_values != stored_values), f"committed_values={committed_values} stored_values={stored_values}"


run_script(run_scenario)
