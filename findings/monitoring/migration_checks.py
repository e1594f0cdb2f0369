"""Usage: migration_checks.py KAFKA TIDELOG MIRROR_MAKER_COMMAND..."""
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

kafka, tidelog, *mirror_maker_command = sys.argv[1:]
config = {"bootstrap.servers": kafka, "log_level": 0}
IS_COPIED = {"a.b": True, "a-b": False, "empty": True, "committed": True, "aborted": True, "purged": True,
             "open": False, "tombstone": False, "after-abort": False, "recreated": False}
admin, producer = AdminClient(config), Producer(config)
for future in admin.create_topics([NewTopic(name, 12, 1) for name in IS_COPIED]).values():
    future.result()


def send_values(client, topic, count, partitions=(1, 11)):
    for partition in partitions:
        for value in range(count):
            client.produce(topic, str(value), partition=partition)
    assert client.flush(30) == 0


def run_transaction(topic, outcome):
    client = Producer({**config, "transactional.id": topic, "transaction.timeout.ms": 900000})
    client.init_transactions()
    client.begin_transaction()
    send_values(client, topic, 5)
    if outcome:
        getattr(client, outcome + "_transaction")()


def run_script(name, argument):
    os.mkdir(f"{name}-{argument}")
    os.symlink("../copied-ends", f"{name}-{argument}/copied-ends")
    result = subprocess.run(["timeout", "100", name, argument], capture_output=True, text=True, cwd=f"{name}-{argument}")
    print(name, argument, result.returncode, repr(result.stdout[-200:]), flush=True)
    return result.returncode == 0


def check_group(group):
    succeeded = run_script("add-missing-offsets", group)
    consumer = Consumer({**config, "bootstrap.servers": tidelog, "group.id": group})
    offsets = [position.offset for position in consumer.committed([TopicPartition(*position[:2]) for position in positions], 20)]
    print(group, offsets, flush=True)
    return succeeded and min(offsets) >= 0 and offsets[0] > 0


for topic in IS_COPIED.keys() - {"empty"}:
    send_values(producer, topic, 50)
run_transaction("committed", "commit")
run_transaction("aborted", "abort")
for future in admin.delete_records([TopicPartition("purged", 1, 50)]).values():
    future.result()
groups, positions = ["reader", "with space", "a,b"], [("a.b", 1, 50), ("a.b", 0, 0), ("purged", 1, 50), ("empty", 3, 0)]
for group in groups:
    consumer = Consumer({**config, "group.id": group})
    for _ in range(30):
        try:
            consumer.committed([TopicPartition("a.b", 0)], 30)
            break
        except KafkaException:  # Kafka answers NOT_COORDINATOR while it creates __consumer_offsets.
            time.sleep(1)
    consumer.commit(offsets=[TopicPartition(*position) for position in positions], asynchronous=False)
mirror_maker = subprocess.Popen(mirror_maker_command, stdout=open("mirror-maker.log", "w"), stderr=subprocess.STDOUT)
time.sleep(45)
mirror_maker.kill()
mirror_maker.wait()
send_values(producer, "a-b", 1, [11])
run_transaction("open", None)
run_transaction("after-abort", "abort")
producer.produce("tombstone", None, "key", partition=0)
send_values(producer, "after-abort", 1, [1])
admin.delete_topics(["recreated"])["recreated"].result()
time.sleep(1)
admin.create_topics([NewTopic("recreated", 12, 1)])["recreated"].result()
send_values(Producer(config), "recreated", 20)
os.mkdir("copied-ends")
with ThreadPoolExecutor(10) as executor:
    topic_results = list(executor.map(lambda topic: run_script("check-copy", topic) == IS_COPIED[topic], IS_COPIED))
    group_results = executor.map(check_group, groups)
    mismatches = [name for name, is_correct in zip([*IS_COPIED, *groups], [*topic_results, *group_results]) if not is_correct]
print(f"{'BUG' if mismatches else 'HOLDS'}: {mismatches=}")
