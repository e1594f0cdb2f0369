#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A librdkafka producer's aborts pass the last epoch while the controller is paused. With --control, it starts at epoch 0.
import json
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from confluent_kafka import TopicPartition

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, encode_string, print_event, run_scenario, send_record

CONNECTION_COUNT, REQUEST_COUNT, ROUND_COUNT = 120, 273, 14


def abort_past_last_epoch():
    with Cluster() as cluster:
        def raise_epoch(_):
            connection = BrokerConnection(cluster.nodes["broker-0"]["address"])
            for _ in range(0 if IS_CONTROL else REQUEST_COUNT):
                connection.call_api(22, 0, encode_string("writer") + struct.pack(">i", 60_000))

        cluster.create_topic("events")
        cluster.create_producer({"transactional.id": "writer"}).init_transactions(30)
        with ThreadPoolExecutor(CONNECTION_COUNT) as executor:
            list(executor.map(raise_epoch, range(CONNECTION_COUNT)))
        states, offsets, consumer = [], [], cluster.create_consumer()
        producer = cluster.create_producer({"transactional.id": "writer", "statistics.interval.ms": 50, "stats_cb": lambda text: states.append(json.loads(text)["eos"])})
        producer.init_transactions(30)
        for index in range(ROUND_COUNT):
            for value, end_transaction in ((index, producer.commit_transaction), (1000, producer.abort_transaction)):
                producer.begin_transaction()
                send_record(producer, "events", None, str(value))
                producer.send_offsets_to_transaction([TopicPartition("events", 0, value)], consumer.consumer_group_metadata(), 30)
                start_time = time.monotonic()
                end_transaction(30)
            abort_ms = 1000 * (time.monotonic() - start_time)
            time.sleep(0.15)
            producer.poll(0)
            print_event(f"producer_id={states[-1]['producer_id']} epoch={states[-1]['producer_epoch']} abort_ms={abort_ms:.0f}")
            offsets.append(consumer.committed([TopicPartition("events", 0)], 30)[0].offset)
            if index == 2:
                cluster.send_signal("controller-0", signal.SIGSTOP)
        cluster.send_signal("controller-0", signal.SIGCONT)
        values = [int(value) for _, _, value in cluster.read_partition("events")]
        cluster.send_signal("broker-0", signal.SIGKILL)
        time.sleep(1)
        cluster.run_command("restart", "broker", 0).check_returncode()
        recovered_values = [int(value) for _, _, value in cluster.read_partition("events")]
    return not values == recovered_values == offsets == list(range(ROUND_COUNT)), f"{values=} {recovered_values=} {offsets=}"


run_scenario(abort_past_last_epoch)
