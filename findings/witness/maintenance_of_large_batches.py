#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Sends batches of 60 MB to a compacted and to a trimmed topic, and waits for their maintenance. No broker may end, and no job may fail.
# With --control, the same records are in batches of 1 MB. MEMORY_BYTES sets memory.bytes, and TOPICS selects the topics.
import contextlib
import os
import struct
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, encode_string, print_event, run_scenario

BATCH_COUNT, RECORD_COUNT = 14, 6000
TOPICS = os.environ.get("TOPICS", "table events").split()


def run_test():
    settings = {"memory.bytes": os.environ.get("MEMORY_BYTES", "1536MiB"), "history.erase.deadline.ms": 96_000, "flush.interval.ms": 5000}
    with Cluster(settings, broker_count=int(os.environ.get("BROKER_COUNT", 1))) as cluster:
        producer = cluster.create_producer({"message.max.bytes": 70 << 20, "batch.size": 1_000_000 if IS_CONTROL else 63 << 20, "linger.ms": 5000,
                                            "message.timeout.ms": 60_000})
        errors = []
        for topic in TOPICS:
            config = {"cleanup.policy": "compact", "max.compaction.lag.ms": 10_000} if topic == "table" else {}
            cluster.create_topic(topic, config={"max.message.bytes": 64 << 20, **config})
            producer.list_topics(topic, 20)
        ended_brokers = []
        for batch_index in range(BATCH_COUNT):
            for topic in TOPICS:
                for index in range(RECORD_COUNT):
                    key = b"%d-%d" % (batch_index, index) if index else b"repeated"
                    producer.produce(topic, os.urandom(10_000), key, 0, on_delivery=lambda error, _: error and errors.append(error))
                producer.flush(70)
            time.sleep(3)
            ended_brokers = [broker for broker in cluster.list_brokers() if not cluster.find_process_id(broker)]
            if ended_brokers:
                break
            if "events" in TOPICS and batch_index > 2:
                connection = BrokerConnection(cluster.nodes["broker-0"]["address"])
                with contextlib.suppress(OSError):
                    connection.call_api(21, 1, struct.pack(">i", 1) + encode_string("events")
                                        + struct.pack(">iiqi", 1, 0, (batch_index - 3) * RECORD_COUNT + 10, 5000))
        print_event(f"Sent batch_count={batch_index + 1} to each topic")
        for broker in cluster.list_brokers():
            log = cluster.read_log(broker)
            (cluster.directory.parent / f"{broker}.log").write_text(log)
            print(*[line[:300] for line in log.splitlines() if "WARN" in line or "ERROR" in line or "OutOfMemory" in line][:10], sep="\n")
        failure_count = cluster.sum_metrics("tidelog_history_jobs_total", '"failed"')
        return bool(ended_brokers or failure_count or errors), f"{ended_brokers=}, {failure_count=}, {errors[:1]=}, {cluster.count_jobs('KeyCompaction')} compactions"


run_scenario(run_test)
