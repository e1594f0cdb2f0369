"""Commits each line of its input as an offset in a transaction."""

import sys

from kafka import KafkaProducer
from kafka.structs import OffsetAndMetadata, TopicPartition

bootstrap, name = sys.argv[1:]
producer = KafkaProducer(bootstrap_servers=bootstrap, transactional_id=name, api_version_auto_timeout_ms=60_000)
producer.init_transactions()
for line in sys.stdin:
    producer.begin_transaction()
    producer.send(name, line.strip().encode()).get(60)
    producer.send_offsets_to_transaction({TopicPartition(name, 0): OffsetAndMetadata(int(line), "", -1)}, name)
    producer.commit_transaction()
    print(f"completed={int(line)}", flush=True)
