#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The cluster restarts with a transaction.max.timeout.ms below that of a running librdkafka producer, which then commits and aborts.
# With --control, the restart keeps the limit.
import sys
from pathlib import Path

from confluent_kafka import KafkaException

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, print_event, run_scenario, send_record


def abort_after_restart():
    with Cluster() as cluster:
        cluster.create_topic("events")
        producer = cluster.create_producer({"transactional.id": "writer", "transaction.timeout.ms": 600_000, "reconnect.backoff.max.ms": 500})
        producer.init_transactions(30)
        cluster.run_command("down").check_returncode()
        cluster.run_command(*cluster.up_arguments, f"--set=transaction.max.timeout.ms={900_000 if IS_CONTROL else 300_000}").check_returncode()
        producer.begin_transaction()
        send_record(producer, "events", None, "committed")
        producer.commit_transaction(30)
        print_event("commit_transaction() succeeded")
        producer.begin_transaction()
        send_record(producer, "events", None, "aborted")
        try:
            producer.abort_transaction(30)
        except KafkaException as error:
            if not error.args[0].fatal():
                raise
            return True, f"abort_transaction() raised {error}"
    return False, "abort_transaction() succeeded"


run_scenario(abort_after_restart)
