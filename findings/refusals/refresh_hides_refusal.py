#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Default librdkafka producers lose the responses to two stored records, and abort. A broker that does not own their partition freezes with its Kafka port for 4 s,
# and they commit their next transaction. With --control, no broker freezes.
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import KafkaException

sys.path.insert(0, str(Path(__file__).resolve().parent / "../invariants"))
from reset_support import IS_CONTROL, Cluster, lose_responses, print_event, read_keys, run_in_sandbox, set_packet_rules

PRODUCER_COUNT = 12
RECORD_BYTES = 400_000  # Two records fill a batch of the default size.


def commit_records(index, producer):
    time.sleep(4 + 0.3 * index)
    keys = [f"{index}/{number}" for number in range(4)]
    while True:
        reports = []
        producer.begin_transaction()
        try:
            for key in keys:
                producer.produce("events", bytes(RECORD_BYTES), key, 0, on_delivery=lambda error, message: reports.append(error.name() if error else message.offset()))
            producer.commit_transaction(15)
            print_event(f"producer={index} committed with offsets={reports}")
            return keys
        except KafkaException as error:
            if not error.args[0].txn_requires_abort():
                raise
            producer.abort_transaction(30)
            print_event(f"producer={index} aborted with reports={reports}")


def commit_after_freeze():
    with Cluster() as cluster, ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        cluster.create_topic("events")
        address = cluster.nodes["broker-0"]["address"]
        producers = [cluster.create_producer({"transactional.id": f"writer-{index}"}) for index in range(PRODUCER_COUNT)]
        list(executor.map(lambda producer: (producer.init_transactions(60), producer.begin_transaction(),
                                            producer.produce("events", b"value", "aborted", 0), producer.flush()), producers))
        with lose_responses(address):
            for producer in producers * 2:
                producer.produce("events", b"value", "aborted", 0)
        threading.Timer(0.5, set_packet_rules).start()
        list(executor.map(lambda producer: producer.abort_transaction(30), producers))
        cluster.run_command("move", "events", 0, 0).check_returncode()  # Pins the partition to its owner.
        cluster.run_command("scale", 2).check_returncode()
        time.sleep(3)
        if not IS_CONTROL:
            port = next(node["address"] for node in cluster.get_status()["nodes"] if (node["role"], node["id"]) == ("broker", 1)).split(":")[1]
            set_packet_rules(f"tcp dport {port} drop", f"tcp sport {port} drop")
            cluster.send_signal("broker-1", signal.SIGSTOP)
        time.sleep(4)
        set_packet_rules()
        cluster.send_signal("broker-1", signal.SIGCONT)
        committed_keys = {key for keys in executor.map(commit_records, range(PRODUCER_COUNT), producers) for key in keys}
        time.sleep(2)
        lost_keys = sorted(committed_keys - set(read_keys(address, "read_uncommitted").values()))
    return bool(lost_keys), f"{len(lost_keys)} of {len(committed_keys)} records of committed transactions are not stored: {lost_keys}"


run_in_sandbox(commit_after_freeze)
