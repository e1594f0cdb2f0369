"""Runs one broker in a private network namespace, whose client connections can lose responses. SERVER=kafka starts Apache Kafka instead."""
import contextlib
import os
import sys
import time
from pathlib import Path

from confluent_kafka import Consumer, TopicPartition

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY / "../history"), str(SCRIPT_DIRECTORY / "../record")]
from sandbox import enter_sandbox, run_command
from support import IS_CONTROL, Cluster, print_event, run_scenario


def run_in_sandbox(scenario):
    enter_sandbox()
    run_command("ip", "link", "set", "lo", "up")
    run_scenario(scenario)


@contextlib.contextmanager
def start_server(restarts_broker=False):
    if os.environ.get("SERVER") == "kafka":
        os.environ.update(KAFKA_BASE_PORT=sys.argv[2], KAFKA_HEAP="1g")
        yield run_command(SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "start", sys.argv[3], 1).split()[-1]
    else:
        with Cluster() as cluster:
            cluster.create_topic("events")
            if restarts_broker:
                cluster.run_command("restart", "broker", 0).check_returncode()
            yield cluster.get_client_config()["bootstrap.servers"]


def set_packet_rules(*rules):
    run_command("nft", "flush ruleset; table ip faults { chain input { type filter hook input priority 0; " + "".join(rule + "; " for rule in rules) + "}; }")


def read_keys(address, isolation_level):
    consumer = Consumer({"bootstrap.servers": address, "group.id": "reader", "enable.partition.eof": True, "isolation.level": isolation_level})
    consumer.assign([TopicPartition("events", 0, 0)])
    keys_by_offset = {}
    while not (message := consumer.poll(30)).error():
        keys_by_offset[message.offset()] = message.key().decode()
    return keys_by_offset


@contextlib.contextmanager
def lose_responses(address):
    """Drops the responses to the body's requests. Afterwards, resets every connection until set_packet_rules() is called."""
    port = address.split(":")[1]
    drop_responses = f"tcp sport {port} tcp flags & rst == 0 drop"
    set_packet_rules(drop_responses)
    yield
    time.sleep(0.5)
    set_packet_rules(drop_responses, f"tcp dport {port} reject with tcp reset")
    time.sleep(2)
