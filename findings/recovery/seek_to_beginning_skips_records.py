#!/usr/bin/env python3
"""Once a consumer's prefetch has reached a lost range, its earliest offset is wrong, and a seek to the beginning skips intact records.

With --control, the prefetch has not reached the range.
"""
from recovery_support import *
from confluent_kafka import OFFSET_BEGINNING


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"flush.interval.ms": 2000})
    cluster.create_topic("events")
    acknowledged = cluster.send_records("events", create_values(b"before", 1000))
    time.sleep(6)  # Exceeds flush.interval.ms.
    lose_wal(cluster, *find_open_wal(cluster, 0))
    cluster.send_records("events", create_values(b"after", 10))
    if len(acknowledged) != 1000 or count_missing(acknowledged, cluster.read_partition("events")[0]):
        return UNKNOWN, "Offsets 0-999 did not survive."

    consumer = create_consumer(cluster, "replay", "error")
    if not is_control:
        consumer.assign([TopicPartition("events", 0, 900)])
        poll_messages(consumer, 1, 20)
        time.sleep(2)
    received = {}
    for _ in range(2):  # The application answers an error with a replay from the beginning.
        consumer.assign([TopicPartition("events", 0, OFFSET_BEGINNING)])
        records, errors = poll_messages(consumer, 1000, 6)
        received.update({record.offset(): record.value() for record in records})
        log_line(f"From the beginning: record_count={len(records)}, first_offset={records[0].offset() if records else None}, errors={errors}")
        if not errors:
            break
    if not received:
        return UNKNOWN, "The consumer received no record."
    missing_count = count_missing(acknowledged, received)
    return (BUG if missing_count else HOLDS), f"The replay started at offset {min(received)} and skipped {missing_count} of 1000 intact records."


run_reproduction(reproduce)
