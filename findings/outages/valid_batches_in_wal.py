#!/usr/bin/env python3
"""Batches that the broker rewrites must pass the checks of WAL reads, in sealed tails and after takeovers. Nothing is uploaded. --control omits the faults."""
import itertools
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from loss_support import *

CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
CONFIGS = {f"{timestamp_type}-{codec}": {"message.timestamp.type": timestamp_type, "compression.type": codec}
           for timestamp_type, codec in itertools.product(("CreateTime", "LogAppendTime"), ("producer", "uncompressed", "zstd"))}


def check_reads(cluster, is_control):
    cluster.start_cluster(3, 1, SETTINGS)
    for topic, config in CONFIGS.items():
        cluster.create_topic(topic, 1, config)
    cluster.run_command("fault", "object-service", "--unavailable", "true", logs=False).check_returncode()
    acknowledged, failures = {topic: {} for topic in CONFIGS}, []

    def record_delivery(error, message):
        failures.append(str(error)) if error else acknowledged[message.topic()].update({message.offset(): message.value()})

    for round_index in range(3):
        for codec in CODECS:
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "compression.type": codec, "transactional.id": codec, "linger.ms": 20})
            producer.init_transactions(60)
            producer.begin_transaction()
            for topic, index in itertools.product(CONFIGS, range(100)):
                producer.produce(topic, os.urandom(8) * 200, timestamp=(0, 1, 1000 + index)[index % 3], on_delivery=record_delivery)
            producer.commit_transaction(60)
        admin = cluster.create_admin()  # DeleteRecords is not retried at a former leader.
        for topic in CONFIGS:
            start_offset = 37 * (round_index + 1)
            admin.delete_records([TopicPartition(topic, 0, start_offset)])[TopicPartition(topic, 0)].result(30)
            acknowledged[topic] = {offset: value for offset, value in acknowledged[topic].items() if offset >= start_offset}
            if round_index < 2 and not is_control:
                cluster.run_command("move", topic, 0, round_index, logs=False).check_returncode()
        if round_index and not is_control:
            cluster.bootstrap = ",".join(f"{broker.host}:{broker.port}" for broker in admin.list_topics(timeout=30).brokers.values())
            cluster.stop_node(f"broker-{round_index % 2}")
        consumer = create_consumer(cluster, "lookup", "earliest")
        for topic, expected in acknowledged.items():
            if cluster.read_partition(topic)[0] != expected:
                failures.append(f"{topic=} {round_index=}: the records differ")
            if consumer.offsets_for_times([TopicPartition(topic, 0, 2000)], 30)[0].offset not in expected:
                failures.append(f"{topic=} {round_index=}: the lookup has no record")
    failures += [line for broker_id in range(3) for line in cluster.search_log(f"broker-{broker_id}", "CorruptWal")]
    return (BUG if failures else HOLDS), f"record_count={sum(map(len, acknowledged.values()))} {failures[:5]=}"


run_reproduction(check_reads)
