#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A default librdkafka producer loses the responses to two stored records, and aborts. Its next transaction has three batches of 300 KB records.
# With --control, it calls flush() before the abort.
import sys
import threading
import time
from pathlib import Path

from confluent_kafka import KafkaException, Producer

sys.path.insert(0, str(Path(__file__).resolve().parent / "../invariants"))
from reset_support import IS_CONTROL, lose_responses, print_event, run_in_sandbox, set_packet_rules, start_server


def measure_commit():
    with start_server() as address:
        producer = Producer({"bootstrap.servers": address, "transactional.id": "writer"})

        def send_records(record_count, size_bytes):
            for _ in range(record_count):
                producer.produce("events", bytes(size_bytes), "key", 0, on_delivery=lambda error, message: print_event(error or f"offset={message.offset()}"))

        producer.init_transactions(60)
        producer.begin_transaction()
        send_records(1, 10)
        producer.flush()
        with lose_responses(address):
            send_records(2, 10)
        threading.Timer(0.5, set_packet_rules).start()
        if IS_CONTROL:
            producer.flush()
        producer.abort_transaction()
        time.sleep(2)
        start_time = time.monotonic()
        for _ in range(2):
            producer.begin_transaction()
            send_records(7, 300_000)
            try:
                producer.commit_transaction()
            except KafkaException as error:
                print_event(f"The commit failed with fatal={error.args[0].fatal()}:", error)
                if error.args[0].fatal():
                    break
                producer.abort_transaction()
        elapsed_seconds = time.monotonic() - start_time
    return elapsed_seconds > 10, f"the transactions after the abort took {elapsed_seconds:.1f} s"


run_in_sandbox(measure_commit)
