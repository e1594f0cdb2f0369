"""Usage: BOOTSTRAP trigger|control MOVE_COMMAND... Checks transactional offsets of two groups while a coordinator moves."""
import os, subprocess, sys, threading, time
import confluent_kafka as confluent
import kafka
from kafka.structs import OffsetAndMetadata, TopicPartition

bootstrap, mode, *move_command = sys.argv[1:]
deadline = time.time() + 35
committed, errors = {}, []
consumers = {group: confluent.Consumer({"bootstrap.servers": bootstrap, "group.id": group}) for group in "ghij"}


def run_kafka_python():
    producer = kafka.KafkaProducer(bootstrap_servers=bootstrap, transactional_id="python")
    producer.init_transactions()
    offset = 0
    while time.time() < deadline:
        offset += 1
        producer.begin_transaction()
        producer.send("events", b"value", partition=0).get(30)
        group = "gh"[offset % 2]
        producer.send_offsets_to_transaction({TopicPartition("events", 0): OffsetAndMetadata(offset, "", -1)}, group)
        end_transaction(producer, group, offset)


def run_librdkafka():
    producer = confluent.Producer({"bootstrap.servers": bootstrap, "transactional.id": "native", "error_cb": print})
    producer.init_transactions()
    offset = 0
    while time.time() < deadline:
        offset += 1
        producer.begin_transaction()
        producer.produce("events", b"value", partition=0)
        producer.flush()
        for group in "iji":
            producer.send_offsets_to_transaction([confluent.TopicPartition("events", 0, offset)], consumers[group].consumer_group_metadata(), 20)
        producer.poll(3)
        end_transaction(producer, "ij", offset)


def end_transaction(producer, groups, offset):
    if offset % 3:
        producer.commit_transaction()
        committed.update(dict.fromkeys(groups, offset))
    else:
        producer.abort_transaction()
    for group in groups:
        actual = consumers[group].committed([confluent.TopicPartition("events", 0)], 20)[0].offset
        assert actual == committed[group], (group, actual, committed[group])


threading.excepthook = lambda failure: errors.append((failure.thread.name, repr(failure.exc_value)))
threads = [threading.Thread(target=target, daemon=True) for target in (run_kafka_python, run_librdkafka)]
for thread in threads:
    thread.start()
time.sleep(10)
move_count = 0
while mode == "trigger" and time.time() < deadline:
    group = "gi"[move_count % 2]
    move_count += subprocess.run([*move_command, "__consumer_offsets", str(ord(group) % 50), str(move_count // 2 % 2)], capture_output=True).returncode == 0
for thread in threads:
    thread.join(max(0, deadline + 12 - time.time()))
blocked = [thread.name for thread in threads if thread.is_alive()]
print("BUG" if blocked or errors else "HOLDS", f"{blocked=} {errors=} {committed=} {move_count=} descriptors={len(os.listdir('/proc/self/fd'))} {kafka.__version__}", flush=True)
os._exit(0)
