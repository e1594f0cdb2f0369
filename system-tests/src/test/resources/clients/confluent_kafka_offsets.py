"""Commits each line of its input as an offset in a transaction, after a refresh of its brokers."""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

bootstrap, name = sys.argv[1:]
group_metadata = Consumer({"group.id": name}).consumer_group_metadata()
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": name, "transaction.timeout.ms": 600_000})
producer.init_transactions(60)
for line in sys.stdin:
    producer.list_topics(timeout=60)
    producer.begin_transaction()
    producer.produce(name, line.strip())
    producer.flush()
    producer.send_offsets_to_transaction([TopicPartition(name, 0, int(line))], group_metadata, 60)
    producer.commit_transaction(60)
    print(f"completed={int(line)}", flush=True)
