#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A transaction is open while the WAL of one of its partitions is lost and abandoned. Its later commit must fail, or expose all its records.
# With --control, the broker is killed but its volume stays. With UPLOADED=1, every record is in the bucket before the loss.
import os
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka import KafkaException
from support import IS_CONTROL, Cluster, TopicPartition, print_event, run_scenario, send_record, wait_until


def read_values(cluster, topic, start_offsets):
    values = {}
    for start_offset in start_offsets:
        consumer = cluster.create_consumer({"auto.offset.reset": "error"})
        consumer.assign([TopicPartition(topic, 0, start_offset)])
        while (message := consumer.poll(20)) and not message.error():
            values[message.offset()] = message.value().decode()
        if message is None:
            raise TimeoutError(f"topic={topic} has no end in timeout=20 s")
    return values


def run_test():
    with Cluster({"memory.bytes": "1536MiB"}, broker_count=2) as cluster:
        cluster.create_topic("debits")
        cluster.create_topic("credits")
        producer = cluster.create_producer({"transactional.id": "a", "transaction.timeout.ms": 300_000})
        producer.init_transactions(60)
        for topic, partition, broker_id in [("debits", 0, 1), ("credits", 0, 0), ("__transaction_state", ord("a") % 50, 0)]:
            cluster.run_command("move", topic, partition, broker_id).check_returncode()
        producer.begin_transaction()
        offsets = [send_record(producer, topic, None, topic.encode() + b"-1") for topic in ("debits", "credits")]
        if os.environ.get("UPLOADED"):
            wait_until(lambda: cluster.find_objects(b"debits-1"), 60, "the upload")
            time.sleep(3)
        wal_epoch, volume_id = re.findall(r"Opening Wal\[walEpoch=(\d+), volumeId=([\w-]+)", cluster.read_log("broker-1"))[0]
        cluster.send_signal("volume-service-0", signal.SIGKILL)
        cluster.send_signal("broker-1", signal.SIGKILL)
        for path in [] if IS_CONTROL else cluster.directory.glob(f"nodes/volume-service-0/data/volumes/{volume_id}.*"):
            path.unlink()
        cluster.run_command("restart", "volume-service", 0).check_returncode()
        if not IS_CONTROL:
            result = wait_until(lambda: (result := cluster.run_command("abandon-wal", wal_epoch, "--confirm")).returncode == 0 and result, 60, "abandon-wal")
            print_event(*[line for line in result.stdout.splitlines() if "debits" in line])
        try:
            offsets += [send_record(producer, topic, None, topic.encode() + b"-2") for topic in ("debits", "credits")]
            producer.commit_transaction(60)
        except (KafkaException, RuntimeError) as error:
            return False, f"The transaction failed: {error}"
        time.sleep(3)
        values = [*read_values(cluster, "debits", offsets[0::2]).values(), *read_values(cluster, "credits", [0]).values()]
        return len(values) != 4, f"The commit succeeded, and read_committed consumers received {values} of the acknowledged {offsets=}"


run_scenario(run_test)
