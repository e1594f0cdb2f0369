#!/usr/bin/python3
"""One fast clock of four stamps records 8 days ahead after a full stop, and retention then removes nothing from their partition.

Broker 0 is 8 days ahead. All brokers and the controller are killed. The controller and broker 0 start, a producer writes, and brokers 1 and 2 start.
--control starts all brokers before the producer writes. The settings only shorten the wait for retention.
"""
import signal
import time

from control_support import BUG, HOLDS, UNKNOWN, Cluster, run_script
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

SETTINGS = {"flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}


def measure_timestamp_error_seconds(address):
    """Sends one record, and returns by how much its LogAppendTime exceeds the true time."""
    messages = []
    producer = Producer({"bootstrap.servers": address, "log_level": 0})
    producer.produce("events", b"value", on_delivery=lambda error, message: error or messages.append(message))
    producer.flush(70)
    return round(messages[0].timestamp()[1] / 1000 - time.time())


def check_retention(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, SETTINGS, controller_count=1, fake_clock_nodes=["broker-0"])
    with cluster:
        address = cluster.broker_addresses[0]
        admin = AdminClient({"bootstrap.servers": address, "log_level": 0})
        topic = NewTopic("events", 1, 1, config={"message.timestamp.type": "LogAppendTime", "retention.ms": "5000"})
        admin.create_topics([topic])["events"].result()
        cluster.set_clock_offset("broker-0", 8 * 86400)
        time.sleep(5)
        for name in ("controller-0", "broker-0", "broker-1", "broker-2"):
            cluster.send_signal(name, signal.SIGKILL)
        time.sleep(1)
        for role in ("volume-service", "object-service", "controller", "broker"):
            cluster.require_command("restart", role, 0)
        errors_seconds = [] if control else [measure_timestamp_error_seconds(address)]
        cluster.require_command("restart", "broker", 1, 2)
        time.sleep(10)
        errors_seconds.append(measure_timestamp_error_seconds(address))
        time.sleep(50)
        errors_seconds.append(measure_timestamp_error_seconds(address))
        consumer = Consumer({"bootstrap.servers": address, "group.id": "probe", "log_level": 0})
        start_offset, end_offset = consumer.get_watermark_offsets(TopicPartition("events", 0), 20)
        state = f"timestamp_errors_seconds={errors_seconds}, start_offset={start_offset}, end_offset={end_offset}"
        return HOLDS if start_offset > 0 else BUG if max(errors_seconds) > 3600 else UNKNOWN, state


run_script(check_retention)
