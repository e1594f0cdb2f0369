#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# In an object store outage, a consumer with fetch.min.bytes=1 MiB reads 8 MB of a moved partition from a WAL, while
# another of its partitions waits for an object. With --control, it is not assigned the latter.
import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, NewTopic, TopicPartition, run_scenario, send_record, wait_until


def run_test():
    with Cluster({"memory.bytes": "2GiB", "flush.interval.ms": 2000}, broker_count=2) as cluster:
        topics = [NewTopic("replayed", 1, replica_assignment=[[0]], config={"cleanup.policy": "compact"}),
                  NewTopic("live", 1, replica_assignment=[[1]])]
        for future in cluster.admin.create_topics(topics, operation_timeout=30).values():
            future.result()
        producer = cluster.create_producer()
        send_record(producer, "replayed", b"key", b"value")
        wait_until(lambda: cluster.count_flushes() and not any(node["unuploadedBytes"] for node in cluster.get_status()["nodes"]),
                   90, "the upload", 3)
        cluster.run_command("move", "live", 0, 1).check_returncode()
        cluster.run_command("fault", "object-service", "--unavailable", "true").check_returncode()
        for _ in range(100):
            send_record(producer, "live", None, os.urandom(100_000))
        cluster.run_command("move", "live", 0, 0).check_returncode()
        consumer = cluster.create_consumer({"fetch.min.bytes": 1 << 20, "fetch.wait.max.ms": 3000})
        consumer.assign([TopicPartition(topic, 0, 0) for topic in (["live"] if IS_CONTROL else ["replayed", "live"])])
        receive_times = []

        def poll_records():
            message = consumer.poll(0.5)
            if message is not None and not message.error():
                assert (message.topic(), message.offset()) == ("live", len(receive_times))
                receive_times.append(time.monotonic())
            return len(receive_times) == 80

        wait_until(poll_records, 60, "record_count=80", 0)
        duration_seconds = receive_times[-1] - receive_times[0]
        return duration_seconds > 6, f"8 MB of topic=live took {duration_seconds:.1f} s"


run_scenario(run_test)
