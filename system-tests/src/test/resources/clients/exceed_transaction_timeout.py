"""Continues an open transaction with the call that its input names, then aborts it and commits another."""

import sys

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

bootstrap, name = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": name, "transaction.timeout.ms": 20000, "log_level": 0})
producer.init_transactions(60)
producer.begin_transaction()
producer.produce(name, "aborted", partition=0)
producer.flush()
print("open", flush=True)
try:
    call = input()
    if call == "produce":
        producer.produce(name, "aborted", partition=1)
    elif call in ("produce-again", "produce-replaced"):
        producer.produce(name, "aborted", partition=0)
    elif call == "offsets":
        group_metadata = Consumer({"group.id": name}).consumer_group_metadata()
        producer.send_offsets_to_transaction([TopicPartition(name, 0, 1)], group_metadata, 60)
    producer.commit_transaction(60)
    sys.exit("The commit succeeded after transaction.timeout.ms")
except KafkaException as exception:
    if not exception.args[0].txn_requires_abort():
        raise
producer.abort_transaction(60)
producer.begin_transaction()
producer.produce(name, "committed", partition=0)
producer.commit_transaction(60)
