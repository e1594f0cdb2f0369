#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Default librdkafka producers lose the responses to two stored records and abort. Their next transaction has 1 to 8 records, and commits or aborts.
# Each must then be able to commit. With --control, they call flush() before the first abort. RESTART=1 raises the leader epoch above 0.
import itertools
import os
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import KafkaException, Producer

sys.path.insert(0, str(Path(__file__).resolve().parent / "../invariants"))
from reset_support import IS_CONTROL, lose_responses, print_event, read_keys, run_in_sandbox, set_packet_rules, start_server

# Each case is ((record_count, size_bytes), abort_delay_seconds). A delay of None commits. A batch holds 1 MB.
CASES = list(itertools.product([(1, 10), (2, 10), (4, 400_000), (8, 400_000), (4, 600_000), (7, 300_000)], [None, 0.006, 0.02, 1]))
committed_keys, failures = [], []


def run_transaction(producer, prefix, record_count, size_bytes, abort_delay_seconds):
    keys = [f"{prefix}/{index}" for index in range(record_count)]
    producer.begin_transaction()
    try:
        for key in keys:
            producer.produce("events", bytes(size_bytes), key, 0)
        if abort_delay_seconds is None:
            producer.commit_transaction(15)
            committed_keys.extend(keys)
            return "committed"
        time.sleep(abort_delay_seconds)
        outcome = "aborted"
    except KafkaException as error:
        if not error.args[0].txn_requires_abort() and error.args[0].name() != "_STATE":
            raise
        outcome = error.args[0].name()
    producer.abort_transaction(15)
    return outcome


def run_case(index, producer):
    shape, abort_delay_seconds = CASES[index]
    outcomes = []
    try:
        if IS_CONTROL:
            producer.flush()
        producer.abort_transaction(30)
        time.sleep(1 + index * 0.1)
        outcomes.append(run_transaction(producer, f"{index}/next", *shape, abort_delay_seconds))
        for attempt in range(3):
            outcomes.append(run_transaction(producer, f"{index}/{attempt}", 2, 10, None))
    except KafkaException as error:
        outcomes.append(f"fatal={error.args[0].fatal()} {error}")
    if outcomes[-1] != "committed":
        failures.append(outcomes[-1])
    print_event(CASES[index], outcomes)


def run_cases():
    with start_server(restarts_broker="RESTART" in os.environ) as address, ThreadPoolExecutor(len(CASES)) as executor:
        producers = [Producer({"bootstrap.servers": address, "transactional.id": f"writer-{index}", "log_level": 2}) for index in range(len(CASES))]
        list(executor.map(lambda producer: (producer.init_transactions(60), producer.begin_transaction(),
                                            producer.produce("events", b"value", "aborted", 0), producer.flush()), producers))
        with lose_responses(address):
            for producer in producers * 2:
                producer.produce("events", b"value", "aborted", 0)
        threading.Timer(0.5, set_packet_rules).start()
        list(executor.map(run_case, itertools.count(), producers))
        time.sleep(2)
        is_exact = sorted(read_keys(address, "read_committed").values()) == sorted(committed_keys)
    return bool(failures) or not is_exact, f"is_exact={is_exact}; {len(failures)} of {len(CASES)} producers failed: {failures[:1]}"


run_in_sandbox(run_cases)
