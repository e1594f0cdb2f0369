#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A read_uncommitted Fetch starts a cold read of an open transaction and returns before it ends. The transaction aborts, and the
# same connection fetches that offset with read_committed. With --control, the second Fetch uses another connection.
import io
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, encode_string, run_scenario, send_record, wait_until


def fetch_partition(connection, isolation_level, max_wait_ms):
    """Returns the count of aborted transactions and the batches from offset 0."""
    request = struct.pack(">iiiibi", -1, max_wait_ms, 1, 1 << 20, isolation_level, 1) + encode_string("events") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    response = io.BytesIO(connection.call_api(1, 4, request)[20:])
    _, error_code, _, _, aborted_count = struct.unpack(">ihqqi", response.read(26))
    assert error_code == 0, f"{error_code=}"
    return aborted_count, response.read()[16 * max(0, aborted_count) + 4:]


def run_test():
    with Cluster({"memory.bytes": "2GiB", "flush.interval.ms": 2000}) as cluster:
        # A compacted topic serves uploaded records from objects. Other topics do so after a move.
        cluster.create_topic("events", config={"cleanup.policy": "compact"})
        producer = cluster.create_producer({"transactional.id": "writer"})
        producer.init_transactions(30)
        producer.begin_transaction()
        send_record(producer, "events", b"key", b"aborted-value")
        time.sleep(3)
        wait_until(lambda: cluster.count_flushes() and not any(node["unuploadedBytes"] for node in cluster.get_status()["nodes"]), 40, "the upload")
        connection = BrokerConnection(cluster.bootstrap)
        assert not fetch_partition(connection, 0, 10)[1], "The first Fetch returned records within max_wait_ms=10"
        producer.abort_transaction(30)
        time.sleep(1)
        aborted_count, batches = fetch_partition(BrokerConnection(cluster.bootstrap) if IS_CONTROL else connection, 1, 5000)
        assert b"aborted-value" in batches, f"{batches=}"
        return aborted_count == 0, f"The read_committed response has the aborted record and {aborted_count=}; expected 1"


run_scenario(run_test)
