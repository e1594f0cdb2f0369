"""Prints each line of its input with the end offsets of partitions 0 and 1. Arguments: BOOTSTRAP TOPIC."""
import sys

from kafka import KafkaConsumer, TopicPartition

consumer = KafkaConsumer(bootstrap_servers=sys.argv[1], client_id="application")
partitions = [TopicPartition(sys.argv[2], index) for index in range(2)]
for line in sys.stdin:
    try:
        offsets = consumer.end_offsets(partitions)
        print(line.strip(), [offsets[partition] for partition in partitions], flush=True)
    except Exception as error:
        print(line.strip(), repr(error), flush=True)
