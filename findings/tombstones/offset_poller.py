"""A poller for adapters/admin-answers.py that uses each offset lookup of kafka-python. Arguments: CLIENT_ID BOOTSTRAP."""
import sys
import time

from kafka import KafkaConsumer, TopicPartition

consumer = KafkaConsumer(bootstrap_servers=sys.argv[2], client_id=sys.argv[1], fetch_max_wait_ms=50)
partitions = [TopicPartition("events", index) for index in range(12)]
consumer.assign(partitions)


def count_records():
    consumer.seek_to_beginning()
    record_count, deadline = 0, time.monotonic() + 20
    while record_count < 24 and time.monotonic() < deadline:
        record_count += sum(map(len, consumer.poll(100).values()))
    return record_count


def sum_end_positions():
    consumer.seek_to_end()
    return sum(consumer.position(partition) for partition in partitions)


def sum_lookups():
    return 24 + sum(match.offset for match in consumer.offsets_for_times(dict.fromkeys(partitions, 1)).values())


while True:
    for run_query in (count_records, sum_end_positions, sum_lookups, lambda: sum(consumer.end_offsets(partitions).values())):
        try:
            print("ends", run_query(), flush=True)
        except Exception as error:
            print(run_query.__name__, "ERROR", type(error).__name__, flush=True)
