"""librdkafka transactions that end around their timeout, as a client of frameworks/client-matrix.py. Arguments: IGNORED_SCRIPT JSON_CONFIG_FILE NAME STOP_FILE."""
import itertools
import json
import os
import random
import sys
import threading
import time

from confluent_kafka import KafkaException, Producer

config, name, stop_file = json.load(open(sys.argv[2])), sys.argv[3], sys.argv[4]
session_numbers = itertools.count()


def print_trace(*fields):
    os.write(1, (" ".join(map(str, fields)) + "\n").encode())


def call_with_retries(function):
    while True:
        try:
            return function(20)
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


def run_transactions(transactional_id):
    while not os.path.exists(stop_file):
        session, step = f"T{name}.{next(session_numbers)}", "init"
        try:
            producer = Producer(config | {"transactional.id": transactional_id, "transaction.timeout.ms": 2000})
            call_with_retries(producer.init_transactions)
            for index in itertools.takewhile(lambda _: not os.path.exists(stop_file), itertools.count()):
                step, transaction, record_count = "send", f"{session}:{index}", random.randint(1, 8)
                producer.begin_transaction()
                for sequence in range(record_count):
                    producer.produce("events", f"{transaction}:{sequence}", "key", random.randrange(6))
                if random.random() < 0.7:
                    producer.flush(20)
                if random.random() < 0.7:
                    step = "commit"
                    print_trace("COMMITTING", transaction, record_count)
                    try:
                        call_with_retries(producer.commit_transaction)
                        print_trace("COMMITTED", transaction)
                        continue
                    except KafkaException as error:
                        if not error.args[0].txn_requires_abort():
                            raise
                    step = "abort_after_commit"
                else:
                    step = "abort"
                    time.sleep(random.choice((0.005, random.uniform(1.5, 4.5))))
                call_with_retries(producer.abort_transaction)
                print_trace("ABORTED", transaction)
        except KafkaException as error:
            print_trace("ERROR", step, error)
            print(time.strftime("%T"), transactional_id, session, step, error, file=sys.stderr)


for producer_index in range(8):
    threading.Thread(target=run_transactions, args=(f"{name}-{producer_index}",)).start()
