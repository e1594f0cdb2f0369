#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A default librdkafka producer loses the responses to two stored records, aborts, and commits its next transaction.
# With --control, it calls flush() before the abort. CASE=duplicate, the default, sends those records as one batch.
# CASE=implicit sends two batches to a partition whose leader epoch is above 0. SERVER=kafka runs the same steps on Apache Kafka.
import os
import threading
import time

from confluent_kafka import KafkaException, Producer
from reset_support import IS_CONTROL, lose_responses, print_event, read_keys, run_in_sandbox, set_packet_rules, start_server

CASE = os.environ.get("CASE", "duplicate")
RECORD_BYTES = 400_000  # Two records fill a batch of the default size.


def commit_after_abort():
    with start_server(restarts_broker=CASE == "implicit") as address:
        producer = Producer({"bootstrap.servers": address, "transactional.id": "writer", "log_level": 0})

        def send_record(key, size_bytes=10):
            producer.produce("events", bytes(size_bytes), key, 0, on_delivery=lambda error, message: print_event(key, error or f"offset={message.offset()}"))

        producer.init_transactions(60)
        producer.begin_transaction()
        send_record("aborted-0")
        producer.flush()
        with lose_responses(address):
            send_record("aborted-1")
            time.sleep(0.05 * (CASE == "implicit"))
            send_record("aborted-2")
        threading.Timer(0.5, set_packet_rules).start()
        if IS_CONTROL:
            producer.flush()
        producer.abort_transaction(30)
        time.sleep(1)
        expected_keys = [f"committed-{index}" for index in range(int(os.environ.get("RECORD_COUNT", 4)))]
        producer.begin_transaction()
        for key in expected_keys:
            send_record(key, RECORD_BYTES)
        try:
            producer.commit_transaction(30)
        except KafkaException as error:
            print_event("The commit failed:", error)
            if error.args[0].txn_requires_abort():
                producer.abort_transaction(30)
                producer.begin_transaction()
                for key in expected_keys:
                    send_record(key, RECORD_BYTES)
                producer.commit_transaction(30)
            else:
                expected_keys = []
        time.sleep(2)
        print_event("read_uncommitted:", read_keys(address, "read_uncommitted"))
        keys = list(read_keys(address, "read_committed").values())
    return keys != expected_keys, f"the producer committed {expected_keys}, and a read_committed consumer received {keys}"


run_in_sandbox(commit_after_abort)
