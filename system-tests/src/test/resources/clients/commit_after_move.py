"""Finds its coordinator, waits for the end of its input, commits a burst of offsets, and then rewinds."""

import sys
import time

from confluent_kafka import Consumer, TopicPartition

bootstrap, topic = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "group", "enable.auto.commit": False, "log_level": 0})


def commit_offsets(offsets):
    for offset in offsets:
        consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=offset != offsets[-1])
        time.sleep(0.005)
    consumer.poll(2)
    print(f"offset={consumer.committed([TopicPartition(topic, 0)], timeout=60)[0].offset}", flush=True)


commit_offsets([0])
sys.stdin.read()
commit_offsets(range(1, 13))
commit_offsets([3])
