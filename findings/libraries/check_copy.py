"""Usage: check_copy.py KAFKA TIDELOG busy|unstable trigger|control MIRROR_MAKER_COMMAND...

busy: `orders` is stopped and copied, while `other` still gets one record a second. The control stops `other` too.
unstable: a producer of `orders` was stopped inside a transaction, and another one then wrote 100 records. The control aborts it.
"""
import subprocess
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

CHECK_TIMEOUT_S = 70
kafka, tidelog, scenario, mode, *mirror_maker_command = sys.argv[1:]
config = {"bootstrap.servers": kafka, "log_level": 0}


def send_values(producer, topic, count):
    for value in range(count):
        producer.produce(topic, str(value))
    producer.flush()


admin = AdminClient(config)
for future in admin.create_topics([NewTopic(name, 1, 1) for name in ("orders", "other")]).values():
    future.result()
producer = Producer(config)
send_values(producer, "orders", 100)
source_count = 100
if scenario == "unstable":
    transactional_producer = Producer({**config, "transactional.id": "writer", "transaction.timeout.ms": 900000})
    transactional_producer.init_transactions()
    transactional_producer.begin_transaction()
    send_values(transactional_producer, "orders", 1)
    send_values(producer, "orders", 100)
    source_count += 100
    if mode == "control":
        transactional_producer.abort_transaction()

mirror_maker = subprocess.Popen(mirror_maker_command, stdout=open("mirror-maker.log", "w"), stderr=subprocess.STDOUT)
try:
    consumer = Consumer({**config, "bootstrap.servers": tidelog, "group.id": "reader"})
    deadline = time.monotonic() + 120
    while "orders" not in consumer.list_topics().topics and time.monotonic() < deadline:
        time.sleep(1)
    consumer.assign([TopicPartition("orders", 0, 0)])
    copied_count = len(consumer.consume(100, 90))
    if copied_count < 100:
        sys.exit(f"MirrorMaker copied {copied_count} of the first 100 records")
    start_time = time.monotonic()
    check = subprocess.Popen(["timeout", str(CHECK_TIMEOUT_S), "check-copy", "orders"], stderr=open("check-copy.log", "w"))
    while check.poll() is None:
        if (scenario, mode) == ("busy", "trigger"):
            send_values(producer, "other", 1)
        time.sleep(1)
    elapsed_s = time.monotonic() - start_time
    copied_count += len(consumer.consume(100, 3))
finally:
    mirror_maker.kill()
    mirror_maker.wait()
verdict = "HOLDS" if (check.returncode == 0) == (copied_count == source_count) else "BUG"
print(f"{verdict}: check-copy exited with {check.returncode} after {elapsed_s:.0f} s; {copied_count} of {source_count} records are copied")
