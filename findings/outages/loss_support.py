"""Shared by the scripts that lose the WAL of broker 1, which owns `payments`, during a transaction."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

SETTINGS = {"broker/memory.bytes": "1536MiB", "balancer.enabled": "false", "flush.interval.ms": 600_000}
TOPICS = ("orders", "payments")


def place_topics(cluster):
    for broker_id, topic in enumerate(TOPICS):
        cluster.run_command("move", topic, 0, broker_id, logs=False).check_returncode()


def create_producer(cluster, transactional_id):
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "transaction.timeout.ms": 900_000, "transactional.id": transactional_id})
    producer.init_transactions(60)
    return producer


def send_value(producer, topic, value):
    errors = []
    producer.produce(topic, value, partition=0, on_delivery=lambda error, _: errors.append(error))
    producer.flush(60)
    assert errors == [None], f"{topic=} {errors=}"


def destroy_wal(cluster, broker_id):
    """Kills `broker_id`, deletes the volume of its WAL and returns the walEpoch."""
    wal_epoch, volume_id = find_open_wal(cluster, broker_id)
    for node_name in ("volume-service-0", f"broker-{broker_id}"):
        cluster.stop_node(node_name)
    for suffix in (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("restart", "volume-service", 0, logs=False).check_returncode()
    time.sleep(5)
    return wal_epoch


def commit_transaction(producer):
    """Returns "committed" or the error's name."""
    try:
        producer.commit_transaction(60)
        return "committed"
    except KafkaException as exception:
        if exception.args[0].txn_requires_abort():
            producer.abort_transaction(60)
        return exception.args[0].name()


def read_topics(cluster):
    """Waits for the abort of transactions whose coordinator's state is lost, and returns the sorted values by topic."""
    time.sleep(15)
    return {topic: sorted(cluster.read_partition(topic)[0].values()) for topic in TOPICS}


def get_coordinator_partition(key):
    hash_code = 0
    for character in key:
        hash_code = (31 * hash_code + ord(character)) & 0xFFFFFFFF
    return abs(hash_code - (hash_code >> 31 << 32)) % 50


def list_coordinated_keys(cluster, topic, broker_id, prefix):
    """Returns keys whose partition of the internal `topic` is on `broker_id`."""
    admin = cluster.create_admin()
    partitions = admin.list_topics(timeout=20).topics[topic].partitions
    return [key for index in range(200) if partitions[get_coordinator_partition(key := f"{prefix}-{index}")].leader == broker_id]
