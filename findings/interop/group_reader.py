"""A group consumer for reader-sweep.py. Arguments: LIBRARY BOOTSTRAP TOPIC GROUP MAX_PARTITION_BYTES."""
import logging
import os
import sys

library, bootstrap, topic, group_id, max_bytes = sys.argv[1:]
offset_reset = os.environ.get("OFFSET_RESET", "earliest")
sys.stdout.reconfigure(line_buffering=True)
if library == "kafka-python":
    import kafka

    logging.basicConfig(level=logging.WARNING)
    for record in kafka.KafkaConsumer(topic, bootstrap_servers=bootstrap, group_id=group_id, auto_offset_reset=offset_reset,
                                      isolation_level="read_committed", max_partition_fetch_bytes=int(max_bytes)):
        print(record.partition, record.offset, record.timestamp)
else:
    import confluent_kafka

    consumer = confluent_kafka.Consumer({"bootstrap.servers": bootstrap, "group.id": group_id, "auto.offset.reset": offset_reset,
                                         "max.partition.fetch.bytes": max_bytes, "group.protocol": library.split("-")[1]})
    consumer.subscribe([topic])
    while True:
        if (message := consumer.poll(1)) is None:
            continue
        if message.error():
            print(message.error(), file=sys.stderr)
        else:
            print(message.partition(), message.offset(), message.timestamp()[1])
