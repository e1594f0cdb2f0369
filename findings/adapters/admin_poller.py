"""Repeats the queries of admin-answers.py with kafka-python, and prints "QUERY RESULT" or "QUERY ERROR TEXT". Argument: BOOTSTRAP."""
import random
import sys
import time

from kafka import KafkaAdminClient, KafkaConsumer, TopicPartition

admin, consumer = KafkaAdminClient(bootstrap_servers=sys.argv[1]), KafkaConsumer(bootstrap_servers=sys.argv[1])
queries = {"groups": lambda _: len(admin.list_consumer_groups()),
           "committed": lambda group: sum(entry.offset for entry in admin.list_consumer_group_offsets(group).values()),
           "ends": lambda _: sum(consumer.end_offsets([TopicPartition("events", index) for index in range(12)]).values()),
           "state": lambda group: admin.describe_consumer_groups([group])[0].state}
while True:
    for name, run_query in queries.items():
        try:
            print(name, run_query(f"group-{random.randrange(100)}"), flush=True)
        except Exception as error:
            print(name, "ERROR", type(error).__name__, flush=True)
    time.sleep(0.01)
