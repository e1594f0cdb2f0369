#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# J5: send_offsets_to_transaction() of librdkafka 2.14 ignores its timeout after a kill of the group's coordinator.
# It is a race, so the script can pass. The control has no kill.
import threading
import time

from confluent_kafka import Consumer, TopicPartition
from limits_support import *

GROUP_COUNT = 36


def run_transactions(cluster, group, call_start_times, committed_groups):
    consumer = Consumer(create_client_config(cluster, {"group.id": group}))
    group_metadata = consumer.consumer_group_metadata()
    consumer.close()
    producer = create_producer(cluster, {"transactional.id": f"producer-{group}"})
    producer.init_transactions(30)
    while True:
        producer.begin_transaction()
        send_record(producer, 30)
        call_start_times[group] = time.monotonic()
        try:
            producer.send_offsets_to_transaction([TopicPartition(TOPIC, 0, 1)], group_metadata, 10)
        finally:
            del call_start_times[group]
        producer.commit_transaction(30)
        committed_groups.add(group)
        time.sleep(0.1)


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    call_start_times, committed_groups = {}, set()
    for index in range(GROUP_COUNT):
        threading.Thread(target=run_transactions, args=(cluster, f"group-{index}", call_start_times, committed_groups), daemon=True).start()
    wait_until(lambda: len(committed_groups) == GROUP_COUNT, 60, "a commit of every producer")
    time.sleep(5)
    if not is_control:
        cluster.kill_node("broker-0")
    time.sleep(40)
    blocked_count = sum(time.monotonic() - start_time > 25 for start_time in list(call_start_times.values()))
    return blocked_count > 0, f"{blocked_count} of {GROUP_COUNT} calls with a timeout of 10 s have been blocked for over 25 s"


run_reproduction(reproduce_bug)
