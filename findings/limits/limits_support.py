"""Shared by the scripts of documented limits. Each takes LAUNCHER PORT DIRECTORY [--control]."""
import sys
from pathlib import Path

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic

sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("coordinators", "record")]
from sandbox import CLIENTS, Cluster, run_reproduction, wait_until
from support import GROUP, TRANSACTION, ProtocolClient, get_coordinator_partition

TOPIC = "events"


def start_cluster(launcher, port, directory, settings=None, controller_count=1):
    """Starts three brokers. Broker 0 owns the only partition of TOPIC."""
    cluster = Cluster(launcher, port, directory, settings, controller_count=controller_count).start_nodes()
    admin = AdminClient(create_client_config(cluster))
    admin.create_topics([NewTopic(TOPIC, 1, 1)], operation_timeout=30)[TOPIC].result(60)
    cluster.run_tidelog("move", TOPIC, 0, 0)
    return cluster


def create_client_config(cluster, overrides=None):
    return {"bootstrap.servers": cluster.get_kafka_address("broker-2"), "log_level": 0, **(overrides or {})}


def create_producer(cluster, overrides=None):
    return Producer(create_client_config(cluster, {"enable.idempotence": True, **(overrides or {})}))


def move_coordinator(cluster, key, key_type, broker_id):
    # The first lookup creates the internal topic.
    ProtocolClient([cluster.get_kafka_address("broker-2")]).find_coordinator(key, key_type)
    topic = "__consumer_offsets" if key_type == GROUP else "__transaction_state"
    cluster.run_tidelog("move", topic, get_coordinator_partition(key), broker_id)


def send_record(producer, timeout_seconds, value=b"value"):
    """Returns whether the record was acknowledged within timeout_seconds."""
    errors = []
    producer.produce(TOPIC, value, partition=0, on_delivery=lambda error, _: errors.append(error))
    producer.flush(timeout_seconds)
    return errors == [None]
