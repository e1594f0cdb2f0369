"""Finds its coordinator, waits for the end of its input, and then reads from its committed offset."""

import sys

from confluent_kafka import Consumer, TopicPartition

bootstrap, topic = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "group"})
consumer.committed([TopicPartition(topic, 0)], timeout=60)
print("connected", flush=True)
sys.stdin.read()
consumer.assign([TopicPartition(topic, 0)])
message = consumer.poll(60)
print(message.error() or message.value().decode())
