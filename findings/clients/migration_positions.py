"""Usage: migration_positions.py KAFKA TIDELOG trigger|control MIRROR_MAKER_COMMAND...

Follows docs/migration.md for three groups, and compares what each then reads on Tidelog with what it had not read on Kafka.
The control uses a partition that still has its records, groups that have read to the end, and a group name without "connect-".
"""
import os
import subprocess
import sys
import time

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

kafka, tidelog, mode, *mirror_maker_command = sys.argv[1:]
triggered = mode == "trigger"
sink_group = "connect-sink" if triggered else "sink"


def create_config(bootstrap, overrides=None):
    return {"bootstrap.servers": bootstrap, "log_level": 0, **(overrides or {})}


def send_values(producer, topic, values):
    for value in values:
        producer.produce(topic, str(value))
    producer.flush()


def commit_offset(group, topic, offset):
    """Retries, because a new Kafka cluster is still creating __consumer_offsets."""
    consumer = Consumer(create_config(kafka, {"group.id": group}))
    for _ in range(30):
        try:
            consumer.commit(offsets=[TopicPartition(topic, 0, offset)], asynchronous=False)
            consumer.close()
            return
        except KafkaException:
            time.sleep(1)
    sys.exit(f"The commit for group={group} failed 30 times")


def get_mirrored_offsets(group):
    result = tidelog_admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions(group)])[group].result()
    return [partition.offset for partition in result.topic_partitions]


def read_values(group, topic, reset_policy):
    consumer = Consumer(create_config(tidelog, {"group.id": group, "auto.offset.reset": reset_policy, "enable.partition.eof": True}))
    consumer.subscribe([topic])
    values = []
    while (message := consumer.poll(60)).error() is None:
        values.append(int(message.value()))
    consumer.close()
    return values


kafka_admin = AdminClient(create_config(kafka))
tidelog_admin = AdminClient(create_config(tidelog))
for future in kafka_admin.create_topics([NewTopic(name, 1, 1) for name in ("expired", "transactional", "plain")]).values():
    future.result()
producer = Producer(create_config(kafka))
send_values(producer, "plain", range(100))
send_values(producer, "expired", range(100))
if triggered:
    for future in kafka_admin.delete_records([TopicPartition("expired", 0, 100)]).values():
        future.result()
transactional_producer = Producer(create_config(kafka, {"transactional.id": "writer"}))
transactional_producer.init_transactions()
for commits in (False, True):
    transactional_producer.begin_transaction()
    send_values(transactional_producer, "transactional", range(100))
    (transactional_producer.commit_transaction if commits else transactional_producer.abort_transaction)()
commit_offset("reference", "plain", 100)
commit_offset(sink_group, "plain", 100)
commit_offset("idle", "expired", 100)
commit_offset("lagging", "transactional", 0 if triggered else 202)
commit_offset("mixed", "plain", 100)
commit_offset("mixed", "expired", 100)
large_values = {"large": os.urandom(5 << 20), "compressed": b"text " * (1 << 20)}
for future in kafka_admin.create_topics([NewTopic("large", 1, 1, config={"max.message.bytes": "8000000"}), NewTopic("compressed", 1, 1)]).values():
    future.result()
large_producer = Producer(create_config(kafka, {"message.max.bytes": 8000000, "compression.type": "gzip"}))
for topic, value in large_values.items():
    large_producer.produce(topic, value)
large_producer.flush()

mirror_maker = subprocess.Popen(mirror_maker_command, stdout=open("mirror-maker.log", "w"), stderr=subprocess.STDOUT)
try:
    deadline = time.monotonic() + 120
    while max(get_mirrored_offsets("reference"), default=0) < 100:
        if time.monotonic() > deadline:
            sys.exit("MirrorMaker did not translate the offset of the group `reference` within 120 s")
        time.sleep(1)
    time.sleep(20)  # Four checkpoint intervals.
    for group in ("idle", "lagging", sink_group, "mixed"):
        subprocess.run(["add-missing-offsets", group], check=True)
finally:
    mirror_maker.terminate()
    mirror_maker.wait()

send_values(producer, "compressed", ["not copied"])
expected_codes = {"plain": 0, "expired": 0, "transactional": 0, "large": 0, "compressed": 1}
checks = {topic: subprocess.Popen(["check-copy", topic], stderr=open(f"check-{topic}.log", "w")) for topic in expected_codes}
failures = [f"check-copy {topic} exited with {check.returncode}" for topic, check in checks.items() if check.wait() != expected_codes[topic]]
producer = Producer(create_config(tidelog))
if sorted(get_mirrored_offsets("mixed")) != [0 if triggered else 100, 100]:
    failures.append(f"mixed has the offsets {get_mirrored_offsets('mixed')}")
for topic, value in large_values.items():
    consumer = Consumer(create_config(tidelog, {"group.id": topic}))
    consumer.assign([TopicPartition(topic, 0, 0)])
    message = consumer.poll(20)
    if message is None or message.value() != value:
        failures.append(f"the 5 MiB record of {topic} was not copied")
    consumer.close()
# Kafka Connect sets auto.offset.reset=earliest for sink connectors. The other groups keep the default.
for group, topic, reset_policy, first_unread_value in (
        ("idle", "expired", "latest", 100),
        ("lagging", "transactional", "latest", 0 if triggered else 100),
        (sink_group, "plain", "earliest", 100)):
    send_values(producer, topic, range(100, 110))
    mirrored_offsets = get_mirrored_offsets(group)
    expected_values = set(range(first_unread_value, 110))
    values = set(read_values(group, topic, reset_policy))
    print(f"group={group} mirrored_offsets={mirrored_offsets} expected={len(expected_values)} received={len(values)}")
    if values != expected_values:
        failures.append(f"{group} skipped {len(expected_values - values)} records and repeated {len(values - expected_values)}")
print("BUG: " + "; ".join(failures) if failures else "HOLDS: every group resumed at its position")
