#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Three consumers of hot records and one of cold records share a consumer_byte_rate. With --control, all read hot records.
import os
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, TopicPartition, encode_string, print_event, run_scenario, struct, wait_until

RECORD_BYTES = 20_000


def run_test():
    with Cluster({"memory.bytes": "3GiB", "flush.interval.ms": 3000}) as cluster:
        cluster.create_topic("cold", config={"cleanup.policy": "compact", "min.compaction.lag.ms": 3_600_000})
        cluster.create_topic("hot")
        producer = cluster.create_producer({"batch.num.messages": 1})
        for topic in ("cold", "hot"):
            for index in range(3000):
                producer.produce(topic, os.urandom(RECORD_BYTES), b"key-%d" % index, 0)
            assert producer.flush(60) == 0
        wait_until(lambda: cluster.count_flushes() and not any(node["unuploadedBytes"] for node in cluster.get_status()["nodes"]),
                   90, "the upload", 3)
        response = BrokerConnection(cluster.nodes["broker-0"]["address"]).call_api(
            49, 0, struct.pack(">ii", 1, 1) + encode_string("client-id") + encode_string("shared") + struct.pack(">i", 1)
            + encode_string("consumer_byte_rate") + struct.pack(">d??", 2e6, False, False))
        assert response[8:10] == b"\0\0", response
        time.sleep(1)
        counts = [0] * 4

        def consume_records(index):
            consumer = cluster.create_consumer({"client.id": "shared", "fetch.wait.max.ms": 500})
            consumer.assign([TopicPartition("cold" if index == 0 and not IS_CONTROL else "hot", 0, 0)])
            while True:
                message = consumer.poll(1)
                counts[index] += message is not None and not message.error()

        for index in range(len(counts)):
            threading.Thread(target=consume_records, args=(index,), daemon=True).start()
        samples = []
        for _ in range(6):
            time.sleep(10)
            samples.append(list(counts))
            print_event(f"record_counts={counts}")
        increments = [last - first for first, last in zip(samples[1], samples[-1])]
        assert sum(increments[1:])
        return increments[0] * 30 < sum(increments[1:]), f"in the last 40 s, the consumers received record_counts={increments}"


run_scenario(run_test)
