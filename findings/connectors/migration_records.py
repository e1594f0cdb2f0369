"""Usage: migration_records.py KAFKA TIDELOG SCENARIO trigger|control LOG_FILE MIRROR_MAKER_COMMAND...

Follows docs/migration.md for three topics of 200 records each, and reads them on Tidelog.

large-record      Record 100 of the first topic has 2 MB, which the topic allows. The control's has 0.5 MB.
future-timestamp  That record's timestamp is 2 hours ahead, which the topic allows. The control's is 30 minutes ahead.
topic-names       Two names end with "heartbeats" and ".replica". The control's end with "heartbeat" and "-replica".
"""
import subprocess
import sys
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

kafka, tidelog, scenario, mode, log_file, *mirror_maker_command = sys.argv[1:]
triggered = mode == "trigger"
topics = ["events", "vehicle-heartbeat", "orders-replica"]
topic_config, special_fields = {}, {}
if scenario == "large-record":
    topic_config = {"max.message.bytes": "4000000"}
    special_fields = {"value": bytes(2_000_000 if triggered else 500_000)}
elif scenario == "future-timestamp":
    topic_config = {"message.timestamp.after.max.ms": str(2**63 - 1)}  # The default before Kafka 4.0.
    special_fields = {"timestamp": int(1000 * (time.time() + (7200 if triggered else 1800)))}
elif triggered:
    topics[1:] = ["vehicle-heartbeats", "orders.replica"]


def create_config(bootstrap, overrides=None):
    return {"bootstrap.servers": bootstrap, "log_level": 0, **(overrides or {})}


def send_records(indexes):
    errors = []
    for topic in topics:
        for index in indexes:
            fields = {"value": b"value", **(special_fields if (topic, index) == (topics[0], 100) else {})}
            producer.produce(topic, key=str(index), on_delivery=lambda error, _: errors.append(error), **fields)
        if producer.flush(60) or any(errors):
            sys.exit(f"Kafka did not acknowledge all records of topic={topic}")
        time.sleep(1)


def commit_offsets(offset):
    """Retries, because a new Kafka cluster is still creating __consumer_offsets."""
    consumer = Consumer(create_config(kafka, {"group.id": "application"}))
    for _ in range(30):
        try:
            consumer.commit(offsets=[TopicPartition(topic, 0, offset) for topic in topics], asynchronous=False)
            consumer.close()
            return
        except KafkaException:
            time.sleep(1)
    sys.exit(f"The commit of offset={offset} failed 30 times")


def read_keys(topic):
    if topic not in reader.list_topics(timeout=30).topics:
        return []
    reader.assign([TopicPartition(topic, 0, 0)])
    keys = []
    while (message := reader.poll(60)).error() is None:
        keys.append(int(message.key()))
    reader.unassign()
    return keys


def wait_until(condition, timeout_seconds):
    deadline = time.monotonic() + timeout_seconds
    while not (satisfied := condition()) and time.monotonic() < deadline:
        time.sleep(1)
    return satisfied


kafka_admin = AdminClient(create_config(kafka))
for future in kafka_admin.create_topics([NewTopic(name, 1, 1, config=topic_config) for name in topics]).values():
    future.result()
producer = Producer(create_config(kafka, {"message.max.bytes": 4_000_000, "enable.idempotence": True}))
reader = Consumer(create_config(tidelog, {
    "group.id": "application", "enable.auto.commit": False, "enable.partition.eof": True, "fetch.wait.max.ms": 50}))
send_records(range(100))
commit_offsets(100)
mirror_maker = subprocess.Popen(mirror_maker_command, stdout=open(log_file, "w"), stderr=subprocess.STDOUT)
try:
    if not wait_until(lambda: len(read_keys(topics[0])) == 100, 120):
        sys.exit("MirrorMaker did not copy the first 100 records within 120 s")
    send_records(range(100, 200))
    commit_offsets(200)
    complete = wait_until(lambda: all(read_keys(topic) == list(range(200)) for topic in topics), 25)
    mirrored_topics = sorted(reader.list_topics(timeout=30).topics)
    print(f"mirror_maker_running={mirror_maker.poll() is None} topics={mirrored_topics}")
    for topic in topics:
        lag = None
        if topic in mirrored_topics:
            position = reader.committed([TopicPartition(topic, 0)], 30)[0]
            lag = reader.get_watermark_offsets(position, 30)[1] - position.offset if position.offset >= 0 else None
        print(f"topic={topic} expected=200 copied={len(read_keys(topic))} group_lag={lag}")
finally:
    mirror_maker.kill()
    mirror_maker.wait()
print("HOLDS: every record was copied once" if complete else "BUG: records that Kafka acknowledged are missing from their topics on Tidelog")
