#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Each abort of librdkafka must raise its epoch, discard its records and offsets, and leave a replaced instance fenced.
# CLIENT_PYTHON selects the interpreter of the client, and CLIENT_LIBRARY_PATHS lists directories with other releases of librdkafka.
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition, libversion

ROUND_COUNT = 30


def check_client(address, topic):
    config, epochs, abort_seconds = {"bootstrap.servers": address, "log_level": 0}, [], []
    consumer = Consumer({**config, "group.id": topic, "enable.auto.commit": False, "enable.partition.eof": True})
    producer = Producer({**config, "transactional.id": topic, "statistics.interval.ms": 100,
                         "stats_cb": lambda text: epochs.append(json.loads(text)["eos"]["producer_epoch"])})
    producer.init_transactions(60)
    for index in range(ROUND_COUNT):
        producer.begin_transaction()
        producer.produce(topic, str(index), partition=0)
        producer.send_offsets_to_transaction([TopicPartition(topic, 0, index)], consumer.consumer_group_metadata(), 30)
        producer.commit_transaction(30)
        producer.begin_transaction()
        if index % 3 != 0:
            producer.produce(topic, "aborted", partition=0)
            producer.flush()
        if index % 3 != 1:
            producer.send_offsets_to_transaction([TopicPartition(topic, 0, 1000)], consumer.consumer_group_metadata(), 30)
        start_time = time.monotonic()
        producer.abort_transaction(30)
        abort_seconds.append(time.monotonic() - start_time)
        assert consumer.committed([TopicPartition(topic, 0)], 30)[0].offset == index
    producer.begin_transaction()
    producer.produce(topic, "fenced", partition=0)
    time.sleep(1.5)
    producer.flush()
    successor = Producer({**config, "transactional.id": topic})
    successor.init_transactions(30)
    successor.begin_transaction()
    try:
        producer.abort_transaction(30)
        raise AssertionError("abort_transaction() of the replaced instance succeeded")
    except KafkaException as error:
        assert error.args[0].name() == "_FENCED", error
    successor.produce(topic, str(ROUND_COUNT), partition=0)
    successor.commit_transaction(30)
    consumer.assign([TopicPartition(topic, 0, 0)])
    values = []
    while len(values) <= ROUND_COUNT:
        if not (message := consumer.poll(30)).error():
            values.append(message.value().decode())
    assert values == [str(index) for index in range(ROUND_COUNT + 1)], values
    consumer.close()
    print(f"version={libversion()[0]} epoch={epochs[-1]} median_abort_ms={1000 * statistics.median(abort_seconds):.1f}")
    assert epochs[-1] >= ROUND_COUNT, f"epoch={epochs[-1]} after {ROUND_COUNT} aborts"


def check_releases():
    failure_count, library_paths = 0, os.environ.get("CLIENT_LIBRARY_PATHS", "").split(":")
    with Cluster(broker_count=2) as cluster:
        for index, library_path in enumerate(library_paths):
            cluster.create_topic(f"events-{index}")
            command = [os.environ.get("CLIENT_PYTHON", sys.executable), __file__, "--client", cluster.bootstrap, f"events-{index}"]
            failure_count += subprocess.run(command, env={**os.environ, "LD_LIBRARY_PATH": library_path}, timeout=120).returncode != 0
    return failure_count > 0, f"{failure_count} of {len(library_paths)} releases failed"


if sys.argv[1] == "--client":
    check_client(*sys.argv[2:])
else:
    # This module needs a newer confluent_kafka than CLIENT_PYTHON may have.
    sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
    from support import Cluster, run_scenario

    run_scenario(check_releases)
