"""Usage: max_timestamp.py BOOTSTRAP trigger|control

Repeats ListOffsets(MAX_TIMESTAMP) for 45 s on a partition that has records, which spans the first upload.
The trigger produces about 2,000 records per second meanwhile. The control produces only between the lookups.
"""
import collections
import sys
import threading
import time

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic, OffsetSpec

bootstrap, mode = sys.argv[1:]
config = {"bootstrap.servers": bootstrap, "log_level": 0}
admin = AdminClient(config)
admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
producer = Producer({**config, "enable.idempotence": True, "linger.ms": 0})
producer.produce("events", b"value")
if producer.flush(30):
    sys.exit("The first record was not acknowledged within 30 s")
start_time = time.monotonic()
deadline = start_time + 45


def produce_records():
    while time.monotonic() < deadline:
        producer.produce("events", b"value")
        producer.poll(0)
        time.sleep(0.0004)


if mode == "trigger":
    threading.Thread(target=produce_records).start()
lookup_counts, absent_counts = collections.Counter(), collections.Counter()
while time.monotonic() < deadline:
    if mode == "control":
        producer.produce("events", b"value")
        producer.flush()
    (future,) = admin.list_offsets({TopicPartition("events", 0): OffsetSpec.max_timestamp()}).values()
    interval = int(time.monotonic() - start_time) // 5
    lookup_counts[interval] += 1
    absent_counts[interval] += future.result().offset < 0
    time.sleep(0.001)
producer.flush()
print("Offset -1 / lookups, per 5 s:", *(f"{absent_counts[interval]}/{count}" for interval, count in lookup_counts.items()))
print(f"{'BUG' if absent_counts.total() else 'HOLDS'}: {absent_counts.total()} of {lookup_counts.total()} lookups returned offset -1 without an error")
