#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J25: a cut between a transaction's coordinator and its partition's owner is not detected. The control has no cut.
from confluent_kafka import KafkaError, KafkaException
from limits_support import *


def run_transaction(producer):
    """Returns False if the commit times out."""
    producer.begin_transaction()
    producer.produce(TOPIC, b"value")
    try:
        producer.commit_transaction(30)
        return True
    except KafkaException as error:
        if error.args[0].code() != KafkaError._TIMED_OUT:
            raise
        return False


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    move_coordinator(cluster, "writer", TRANSACTION, 1)
    producer = create_producer(cluster, {"transactional.id": "writer"})
    producer.init_transactions(30)
    assert run_transaction(producer), "The transaction before the cut timed out"
    if not is_control:
        cluster.filter_packets(["broker-0"], ["broker-1"], both_directions=True)
    is_committed = run_transaction(producer) and run_transaction(producer)
    return not is_committed, f"Two transactions committed within 30 s each: {is_committed}"


run_reproduction(reproduce_bug)
