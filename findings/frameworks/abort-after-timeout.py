#!/usr/bin/env python3
"""librdkafka aborts a timed-out transaction and commits the next, unless it was replaced. --control aborts before the timeout."""
import time

from confluent_kafka import KafkaError, KafkaException, Producer
from frameworks_support import run_script
from pipeline_support import start_cluster


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 1)

        def start_transaction(transactional_id):
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": transactional_id, "transaction.timeout.ms": 5000})
            producer.init_transactions(60)
            producer.begin_transaction()
            producer.produce("events", "aborted")
            producer.flush()
            return producer

        producers = [start_transaction("current"), start_transaction("replaced")]
        time.sleep(0 if is_control else 9)
        start_transaction("replaced").commit_transaction(30)
        error_codes = []
        for producer in producers:
            try:
                producer.abort_transaction(30)
                producer.begin_transaction()
                producer.produce("events", "committed")
                producer.commit_transaction(30)
                error_codes.append(None)
            except KafkaException as error:
                error_codes.append(error.args[0].code())
        return int(error_codes != [None, KafkaError._FENCED]), f"error_codes={error_codes}"


run_script(run_scenario)
