"""Arguments: BOOTSTRAP librdkafka|kafka-python. Prints the outcome of each transaction for mixed_clients.py."""
import itertools
import os
import random
import sys
import threading
import time

from confluent_kafka import Producer
from kafka import KafkaProducer

BOOTSTRAP, CLIENT = sys.argv[1:]


def run_transactions(name):
    producer = None
    for number in itertools.count():
        outcome, detail = random.choice(["committed", "aborted", "aborted"]), ""
        try:
            if producer is None:
                producer = (Producer({"bootstrap.servers": BOOTSTRAP, "transactional.id": name, "log_level": 2}) if CLIENT == "librdkafka"
                            else KafkaProducer(bootstrap_servers=BOOTSTRAP, transactional_id=name))
                producer.init_transactions()
            producer.begin_transaction()
            for index in range(8):
                (producer.produce if CLIENT == "librdkafka" else producer.send)("events", f"{name}/{number}/{index}".encode(), partition=index % 2)
                time.sleep(random.random() * 0.03)
            if CLIENT == "kafka-python" and outcome == "aborted":
                producer.flush()  # Its abort never returns if a batch is in flight, also on Apache Kafka.
            producer.commit_transaction() if outcome == "committed" else producer.abort_transaction()
        except Exception as error:
            outcome, detail = "aborted", repr(error)
            try:
                producer.abort_transaction()
            except Exception as abort_error:
                outcome, detail, producer = "unknown", repr(abort_error), None
            if "OutOfOrderSequenceNumberError" in detail:
                producer = None
        os.write(1, f"{outcome} {name}/{number} {detail}\n".encode())


for producer_index in range(12):
    threading.Thread(target=run_transactions, args=(f"{CLIENT}#{producer_index}",)).start()
threading.Event().wait()
