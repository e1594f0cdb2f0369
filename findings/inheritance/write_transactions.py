"""Usage: BOOTSTRAP INDEX FIRST_NUMBER STOP_FILE [--control]. Prints each transaction's progress as JSON, and exits at a fatal error."""
import json
import os
import random
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

bootstrap, index, number, stop_file = sys.argv[1], sys.argv[2], int(sys.argv[3]), sys.argv[4]
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": f"writer-{index}", "transaction.timeout.ms": 2000, "linger.ms": 0,
                     "reconnect.backoff.max.ms": 500, "log_level": 0})
metadata = Consumer({"group.id": f"writer-{index}", "log_level": 0}).consumer_group_metadata()
producer.init_transactions(30)
while not os.path.exists(stop_file):
    values, call, start_time = [], "offsets", time.time()

    def print_outcome(outcome, description):
        print(json.dumps([number, outcome, description, len(values), start_time, time.time()]), flush=True)

    try:
        print_outcome("aborted", "exit")
        producer.begin_transaction()
        producer.send_offsets_to_transaction([TopicPartition("events", 0, number)], metadata, 30)
        call = "produce"
        deadline = time.monotonic() + (0.2 if "--control" in sys.argv else random.choice([0.2, random.uniform(1.8, 3.2), 5]))
        interval_seconds = random.choice([0.005, 0.02, 0.3])
        while not values or time.monotonic() < deadline:
            values.append(f"{index}-{number}-{len(values)}")
            producer.produce("events", values[-1], partition=random.randrange(4))
            time.sleep(interval_seconds)
        call = "commit"
        print_outcome("unknown", "exit in commit")
        producer.commit_transaction(30)
        print_outcome("committed", "")
    except KafkaException as exception:
        error = exception.args[0]
        outcome = "unknown" if call == "commit" and not error.txn_requires_abort() else "aborted"
        print_outcome(outcome, f"{call} {error.name()} fatal")
        try:
            producer.abort_transaction(30)
        except KafkaException:
            os._exit(1)
        print_outcome(outcome, f"{call} {error.name()} continued")
    number += 1
os._exit(0)
