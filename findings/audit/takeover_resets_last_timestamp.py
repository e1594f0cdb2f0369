#!/usr/bin/env python3
"""After a takeover, DescribeProducers reports an idle producer as just active. The control drains the owner instead of killing it."""
import signal
import struct
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, run_scenario, send_record, wait_until

IDLE_SECONDS = 40


def read_last_timestamp(address):
    """Sends DescribeProducers for partition 0 of the topic "t". Returns None after an error."""
    response = BrokerConnection(address).call_api(61, 0, b"\0\2\2t\2\0\0\0\0\0\0")
    return None if struct.unpack_from(">h", response, 13)[0] else struct.unpack_from(">qiiq", response, 17)[3]


def reproduce_bug():
    with Cluster({"memory.bytes": "2GiB"}, broker_count=2) as cluster:
        cluster.create_topic("t")
        producer = cluster.create_producer({"transactional.id": "writer", "transaction.timeout.ms": 900000})
        producer.init_transactions(30)
        producer.begin_transaction()
        send_record(producer, "t", "key", "value")
        time.sleep(IDLE_SECONDS)
        owner = f"broker-{cluster.admin.list_topics('t', 20).topics['t'].partitions[0].leader}"
        successor = next(broker for broker in cluster.list_brokers() if broker != owner)
        previous_ms = wait_until(lambda: read_last_timestamp(cluster.nodes[owner]["address"]), 5, "the owner's answer")
        cluster.send_signal(owner, signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        current_ms = wait_until(lambda: read_last_timestamp(cluster.nodes[successor]["address"]), 30, "the successor's answer")
        return current_ms - previous_ms > IDLE_SECONDS * 500, f"without a send, lastTimestamp changed by {current_ms - previous_ms} ms"


run_scenario(reproduce_bug)
