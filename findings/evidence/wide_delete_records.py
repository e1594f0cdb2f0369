#!/usr/bin/env python3
"""One DeleteRecords up to the high watermark of 5,000 partitions deletes records that were written after its timeout.

The volumes have a latency of 100 ms. --control names only the last 200 partitions.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

PARTITION_COUNT = 5000


def reproduce_late_deletion(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "volume.latency.us": 100_000})
    cluster.create_topic("events", PARTITION_COUNT)
    admin, producer = cluster.create_admin(), Producer({"bootstrap.servers": cluster.bootstrap, "linger.ms": 0})
    indexes = range(PARTITION_COUNT - 200 if is_control else 0, PARTITION_COUNT)
    written_indexes = (indexes[0], indexes[-1])

    def send_records(record_count):
        errors = []
        for index in written_indexes * record_count:
            producer.produce("events", "value", partition=index, on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(30) == 0 and not any(errors), f"errors={errors}"

    send_records(10)
    admin.list_topics(timeout=10)
    time.sleep(3)
    futures = admin.delete_records([TopicPartition("events", index, -1) for index in indexes], request_timeout=1.5)
    outcomes = {str(future.exception()) for future in futures.values()}
    send_records(100)
    time.sleep(10)
    consumer = create_consumer(cluster, "readers", "earliest")
    watermarks = [consumer.get_watermark_offsets(TopicPartition("events", index), 20) for index in written_indexes]
    return (BUG if max(watermarks)[0] > 10 else HOLDS), f"10 records preceded the end of the call; watermarks={watermarks}, outcomes={outcomes}"


run_reproduction(reproduce_late_deletion)
