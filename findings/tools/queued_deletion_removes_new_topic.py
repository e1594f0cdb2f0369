#!/usr/bin/python3
"""A timed-out DeleteTopics that is queued on its connection deletes the topic that was created later under that name.

broker-0 cannot reach the controller for about 6 s. librdkafka's deletion times out twice. Another client deletes the topic through broker-1,
creates it again there, and writes 100 records. --control omits the retry and keeps the cut's duration.
"""
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("record", "control")]
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from control_support import AdminConnection, encode_array, encode_string
from sandbox import Cluster, run_reproduction, wait_until


def create_topic_on_broker_1(connection):
    topic = encode_string("events") + struct.pack(">ihiiiii", -1, -1, 1, 0, 1, 1, 0)
    reader = connection.send_request(19, 2, encode_array([topic]) + struct.pack(">i?", 30000, False))
    reader.read_values("ii"), reader.read_string()
    return reader.read_values("h") == 0


def reproduce_late_deletion(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, broker_count=2, controller_count=1).start_nodes()
    other_address = cluster.get_kafka_address("broker-1")
    admin, other_admin = AdminClient({"bootstrap.servers": cluster.get_kafka_address("broker-0"), "log_level": 0}), AdminConnection(other_address)
    assert create_topic_on_broker_1(other_admin)
    admin.list_topics(timeout=10)
    time.sleep(1)
    end_cut = cluster.filter_packets(["broker-0"], cluster.controllers, True)
    for attempt_index in range(2):
        if control and attempt_index:
            time.sleep(2)
        else:
            assert admin.delete_topics(["events"], request_timeout=2)["events"].exception(), "The deletion did not time out"
    assert other_admin.delete_topics(["events"])[0][0] == 0
    wait_until(lambda: create_topic_on_broker_1(other_admin), 30, "the topic's creation")
    producer = Producer({"bootstrap.servers": other_address, "log_level": 0})
    errors = []
    for index in range(100):
        producer.produce("events", f"record-{index}", on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(30) == 0 and not any(errors)
    end_cut()
    time.sleep(10)
    is_deleted = other_admin.get_config("events", "retention.ms") is None
    return is_deleted, f"the new topic with 100 acknowledged records {'was deleted' if is_deleted else 'exists'}"


run_reproduction(reproduce_late_deletion)
