#!/usr/bin/env python3
"""Usage: large-transactions-evict-ids.py LAUNCHER PORT DIRECTORY [--control]

The cluster has 16 transactional ids, all on one coordinator partition. 14 of them open a transaction
over 10,000 partitions (1,000 in the control), one is idle, and one is new. producer.retry.window.ms=5000
only shortens the idle time from 15 minutes.
"""
import itertools
import os
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
if "PYTHON" in os.environ:
    os.execlp(python := os.environ.pop("PYTHON"), python, *sys.argv)
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from confluent_kafka import KafkaException, Producer
from support import BUG, HOLDS, Cluster, ProtocolClient, encode_string, get_coordinator_partition, run_script


def check_ids(launcher, port, directory, control):
    with Cluster(launcher, port, directory, {"producer.retry.window.ms": 5000}, broker_count=1, controller_count=1) as cluster:
        client = ProtocolClient([cluster.bootstrap])
        assert client.create_topic("wide", 10000) == client.create_topic("events") == 0
        names = (name for name in map("app-{}".format, itertools.count()) if get_coordinator_partition(name) == 0)

        def create_producer():
            return Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": next(names), "log_level": 0})

        def commit_record(producer, initializes):
            try:
                if initializes:
                    producer.init_transactions(10)
                producer.begin_transaction()
                producer.produce("events", "value")
                producer.commit_transaction(10)
                return "committed"
            except KafkaException as error:
                return f"{error.args[0].name()} (fatal={error.args[0].fatal()})"
        idle_producer = create_producer()
        assert commit_record(idle_producer, True) == "committed"
        time.sleep(8)

        identities = {}
        for name in itertools.islice(names, 14):
            _, error_code, *identities[name] = client.send_request(
                cluster.bootstrap, 22, 1, encode_string(name) + struct.pack(">i", 60000)).read_values("ihqh")
            assert error_code == 0
        partition_count = 1000 if control else 10000
        for name, identity in identities.items():
            reader = client.send_request(cluster.bootstrap, 24, 1, encode_string(name) + struct.pack(">qhi", *identity, 1) + encode_string("wide")
                                         + struct.pack(f">{partition_count + 1}i", partition_count, *range(partition_count)))
            assert reader.data.endswith(bytes(2)), "AddPartitionsToTxn failed"
        new_result, idle_result = commit_record(create_producer(), True), commit_record(idle_producer, False)
        return HOLDS if new_result == idle_result == "committed" else BUG, f"the idle producer: {idle_result}; the new producer: {new_result}"


run_script(check_ids)
