#!/usr/bin/env python3
"""Reads a quiet compacted partition whose last write deleted a key, after that tombstone has expired.

By default, transactions write it and kafka-python reads it with read_committed.
With --kafka-go, a plain producer writes it, and KAFKA_GO_READER, a build of kafka_go_reader.go, reads it.
--control ends with a value instead of a tombstone. --kafka runs the trigger on Apache Kafka.
"""
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from pipeline_support import *

TOPIC = "table"
TOPIC_CONFIG = {"cleanup.policy": "compact", "delete.retention.ms": "1000", "segment.ms": "1000", "max.compaction.lag.ms": "1000"}
KAFKA_PYTHON_READER = """import sys, kafka
consumer = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1].split(","), auto_offset_reset="earliest", isolation_level="read_committed")
consumer.assign([kafka.TopicPartition(sys.argv[2], 0)])
for message in consumer:
    print(message.offset, flush=True)
"""


def fetch_record_count(cluster, offset):
    """Returns the record count of the first batch that Fetch 4 returns at `offset`."""
    metadata = cluster.create_admin().list_topics(TOPIC, timeout=20)
    partitions = wire.encode_array([struct.pack(">iqi", 0, offset, 1 << 20)])
    with wire.KafkaConnection(metadata.brokers[metadata.topics[TOPIC].partitions[0].leader].port) as connection:
        response = connection.call_api(1, 4, struct.pack(">iiiib", -1, 5000, 1, 1 << 20, 0) + wire.encode_array([wire.encode_string(TOPIC) + partitions]))
    response.read_fields("ii")
    response.read_string()
    batches = response.read_bytes(response.read_fields("iihqqii")[-1])
    return struct.unpack_from(">i", batches, 57)[0] if batches else None


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    transactional = "--kafka-go" not in sys.argv
    command = [sys.executable, "-c", KAFKA_PYTHON_READER] if transactional else [os.environ["KAFKA_GO_READER"]]
    with start_cluster(launcher, port, directory, *FAST_MAINTENANCE_ARGUMENTS) as cluster:
        admin = cluster.create_admin()
        admin.create_topics([NewTopic(TOPIC, 1, 1, config=TOPIC_CONFIG)])[TOPIC].result()
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0} | ({"transactional.id": "writer"} if transactional else {}))
        if transactional:
            producer.init_transactions()

        def write_records(keys, value):
            if transactional:
                producer.begin_transaction()
            for key in keys:
                producer.produce(TOPIC, value, str(key))
            producer.flush()
            if transactional:
                producer.commit_transaction()

        write_records(range(10), "value")
        time.sleep(2)
        write_records([3], "value" if is_control else None)
        last_offset = 12 if transactional else 10
        wait_until(lambda: fetch_record_count(cluster, last_offset) == 0, 50, 2)
        print_line(f"The batch at last_offset={last_offset} has record_count={fetch_record_count(cluster, last_offset)}")
        reader = subprocess.Popen(command + [cluster.bootstrap, TOPIC], stdout=open(directory / "reader.out", "w"), stderr=open(directory / "reader.log", "w"))
        try:
            time.sleep(6)
            write_records(["later"], "value")
            time.sleep(4)
        finally:
            reader.kill()
        expected = [message.offset() for message in read_topic(cluster.bootstrap, TOPIC, 1)]
        actual = list(map(int, (directory / "reader.out").read_text().split()))
        if 3 in expected and "--kafka" not in sys.argv:
            return 2, "The partition was not compacted"
        # A compaction between the two reads may shorten `expected`.
        correct = actual == sorted(set(actual)) and set(expected) <= set(actual)
        error_lines = (directory / "reader.log").read_text().splitlines()[-1:]
        return int(not correct), f"expected={expected}; the reader got {len(actual)} records: {actual[:25]}; stderr={error_lines}"


run_script(run_scenario)
