#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The host of a default librdkafka producer's transaction coordinator loses power just before a commit.
# With --control, only the broker's process is killed.
import sys
import time
from pathlib import Path

from confluent_kafka import KafkaException, Producer

sys.path[:0] = [str(Path(__file__).resolve().parent / ".." / name) for name in ("record", "coordinators")]
from sandbox import Cluster, run_reproduction
from support import TRANSACTION, ProtocolClient

PARTITION_COUNT = 6


def reproduce_bug(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    client = ProtocolClient(cluster.bootstrap.split(","))
    assert client.create_topic("events", PARTITION_COUNT) == 0
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": "writer", "log_level": 0})
    producer.init_transactions(30)
    producer.begin_transaction()
    for partition in range(PARTITION_COUNT):
        producer.produce("events", b"value", partition=partition)
    assert producer.flush(30) == 0
    broker = f"broker-{client.find_coordinator('writer', TRANSACTION)[0]}"
    if not control:
        cluster.filter_packets([broker], cluster.addresses, True)
    cluster.kill_node(broker)
    start_time, error = time.monotonic(), None
    try:
        producer.commit_transaction()
    except KafkaException as exception:
        error = exception.args[0]
    duration_seconds = time.monotonic() - start_time
    return error is not None or duration_seconds > 30, f"The commit took {duration_seconds:.1f} s, with {error=}"


run_reproduction(reproduce_bug)
