#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A default kafka-python producer loses the response to a stored record, aborts, and commits its next transaction.
# With --control, it calls flush() before the abort. SERVER=kafka runs the same steps on Apache Kafka.
import threading
import time

from kafka import KafkaProducer
from kafka.errors import OutOfOrderSequenceNumberError
from reset_support import IS_CONTROL, lose_responses, read_keys, run_in_sandbox, set_packet_rules, start_server


def commit_record(producer):
    producer.begin_transaction()
    offset = producer.send("events", b"value", b"committed", partition=0).get(30).offset
    producer.commit_transaction()
    return offset


def commit_after_abort():
    with start_server() as address:
        producer = KafkaProducer(bootstrap_servers=address, transactional_id="writer")
        producer.init_transactions()
        producer.begin_transaction()
        producer.send("events", b"value", b"aborted-0", partition=0).get(30)
        with lose_responses(address):
            producer.send("events", b"value", b"aborted-1", partition=0)
        threading.Timer(0.5, set_packet_rules).start()
        if IS_CONTROL:
            producer.flush()
        producer.abort_transaction()
        try:
            offset = commit_record(producer)
        except OutOfOrderSequenceNumberError:
            producer.abort_transaction()
            producer = KafkaProducer(bootstrap_servers=address, transactional_id="writer")
            producer.init_transactions()
            offset = commit_record(producer)
        time.sleep(2)
        keys = list(read_keys(address, "read_committed").values())
        return keys != ["committed"], f"the committed record got offset={offset}, a read_committed consumer received {keys}, and the log has {read_keys(address, 'read_uncommitted')}"


run_in_sandbox(commit_after_abort)
