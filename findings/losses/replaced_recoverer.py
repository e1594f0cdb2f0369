#!/usr/bin/env python3
"""The recoverer of an abandoned WAL uploads its tails, cannot hand them off, and is killed. Each partition must continue at the announced offset.

Its records must stay readable, and its open transaction must stay hidden. --control kills no recoverer.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "outages"))
from loss_support import *

CONFIGS = {"plain": {}, "open": {}, "empty": {}, "expiring": {"retention.ms": "1000"},
           "table": {"cleanup.policy": "compact", "max.compaction.lag.ms": "1000"}}


def check_offsets(cluster, is_control):
    def commit_offset(offset):
        consumer = create_consumer(cluster, "group", "earliest")
        previous = consumer.committed([TopicPartition("plain", 0)], 60)[0].offset
        consumer.commit(offsets=[TopicPartition("plain", 0, offset)], asynchronous=False)
        consumer.close()
        return previous

    def send_records(prefix, topics):
        producer, offsets = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "enable.idempotence": True}), {}
        for topic in topics:
            producer.produce(topic, prefix, prefix, 0, on_delivery=lambda error, message: error or offsets.update({message.topic(): message.offset()}))
        producer.flush(60)
        return offsets

    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 500, "history.poll.interval.ms": 500, "history.index.interval.ms": 1000})
    for topic, config in CONFIGS.items():
        cluster.create_topic(topic, config=config)
    send_records(b"before", set(CONFIGS) - {"empty"})
    commit_offset(1)
    writer = create_producer(cluster, "writer")
    writer.begin_transaction()
    send_value(writer, "open", b"uncommitted")
    time.sleep(4)
    wal_epoch, volume_id = find_open_wal(cluster, 0)
    cluster.run_command("down", logs=False)
    for suffix in (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    announced = {topic: int(offset) for topic, offset
                 in re.findall(r"(?m)^(\w+)-0 loses .* continues at offset (\d+)", cluster.run_command("abandon-wal", wal_epoch, logs=False).stdout)}
    cluster.run_command("fault", "volume-service", "--scope", "broker-0", "--probability", "stall=1").check_returncode()
    pool = ThreadPoolExecutor(1)
    command = pool.submit(cluster.run_command, "abandon-wal", wal_epoch, "--confirm", logs=False)
    time.sleep(9)
    pending = cluster.run_command("abandon-wal", wal_epoch, logs=False).stdout
    log_line(*(line + "\n" for line in pending.splitlines() if not line.startswith("__")))
    if not is_control:
        cluster.stop_node("broker-0")
    cluster.run_command("fault", "volume-service", "--scope", "broker-0", "--probability", "stall=0", logs=False)
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    log_line(command.result().stdout.splitlines()[-1])
    offsets = send_records(b"after", CONFIGS)
    previous_offset = commit_offset(2)
    time.sleep(6)
    cluster.stop_node("broker-0")
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    values = {topic: cluster.read_partition(topic)[0] for topic in CONFIGS if topic != "expiring"}
    final_offset = commit_offset(3)
    exit_code = cluster.run_command("history", "verify", "--read-data").returncode
    description = f"{announced=} {offsets=} {values=} {previous_offset=} {final_offset=}"
    if f"plain-0 loses every record from offset {announced['plain']} " not in pending:
        return UNKNOWN, "The recoverer did not upload before its handoff. " + description
    is_correct = (all(offsets.get(topic) == announced[topic] for topic in CONFIGS) and final_offset == 2 and not exit_code
                  and all(list(records.values()) == [b"before", b"after"][topic == "empty":] for topic, records in values.items()))
    return (HOLDS if is_correct else BUG), description


run_reproduction(check_offsets)
