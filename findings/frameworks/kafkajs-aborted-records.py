#!/usr/bin/env python3
"""A default KafkaJS consumer reads two overlapping transactions, of which the later one aborts first. --control aborts the earlier one first."""
import json
import time

from confluent_kafka import Producer
from frameworks_support import *
from pipeline_support import start_cluster


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 1) as cluster:
        cluster.create_topic("events", 1)
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        producers = [Producer(config | {"transactional.id": f"writer-{index}"}) for index in range(2)]
        for index, producer in enumerate(producers):
            producer.init_transactions(60)
            producer.begin_transaction()
            for sequence in range(10):
                producer.produce("events", f"aborted-{index}-{sequence}")
            assert producer.flush(30) == 0, "The records were not acknowledged"
        for producer in producers if is_control else reversed(producers):
            producer.abort_transaction(30)
            time.sleep(1)
        producer.begin_transaction()
        producer.produce("events", "committed")
        producer.commit_transaction(30)
        assert wait_until(lambda: [message.value() for message in read_topic(cluster.bootstrap, "events", 1)] == [b"committed"], 20), "librdkafka read other records"
        (directory / "client.json").write_text(json.dumps(config))
        trace = directory / "kafkajs.trace"
        reader = subprocess.Popen(["node", SOURCE_DIRECTORY / "matrix_client.cjs", directory / "client.json", "node", directory / "stop"], stdout=open(trace, "w"),
                                  env={"NODE_PATH": str(SOURCE_DIRECTORY / "../../.tools/node_modules")} | os.environ)
        try:
            assert wait_until(lambda: " committed" in trace.read_text(), 35), "KafkaJS did not deliver the committed record"
        finally:
            reader.kill()
        values = [line.split()[-1] for line in trace.read_text().splitlines() if line.startswith("READ")]
        return int(values != ["committed"]), f"delivered={values}"


run_script(run_scenario)
