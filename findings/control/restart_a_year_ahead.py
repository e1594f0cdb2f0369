#!/usr/bin/python3
"""A restart with every clock a year ahead deletes nothing until `confirm-time`.

The same restart has a settings file with a shorter retention. --control keeps the clocks and the file.
The settings only shorten the wait for retention.
"""
import datetime
import time

from control_support import BUG, HOLDS, Cluster, run_script
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

SETTINGS = {"flush.interval.ms": 500, "history.index.interval.ms": 1000, "history.poll.interval.ms": 500,
            "history.compaction.interval.ms": 1000, "offsets.retention.minutes": 5, "wal.capacity.bytes": "128MiB"}
NODES = ["controller-0", "broker-0", "broker-1", "volume-service-0", "object-service-0"]
RECORD_COUNT = 6400
YEAR = datetime.timedelta(days=365)
PARTITION = TopicPartition("events", 0, 0)


def read_state(config):
    """Returns the number of readable records, and the group's committed offset."""
    consumer = Consumer({**config, "group.id": "readers", "enable.auto.commit": False})
    start_offset, end_offset = consumer.get_watermark_offsets(PARTITION, 60)
    consumer.assign([TopicPartition("events", 0, start_offset)])
    messages = consumer.consume(end_offset - start_offset, 60)
    committed_offset = consumer.committed([PARTITION], 60)[0].offset
    consumer.close()
    return sum(message.error() is None for message in messages), committed_offset


def check_retention(launcher, port, directory, control):
    with Cluster(launcher, port, directory, SETTINGS, broker_count=2, controller_count=1, fake_clock_nodes=NODES) as cluster:
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        admin = AdminClient(config)
        admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
        producer = Producer(config)
        for index in range(RECORD_COUNT):
            producer.produce("events", b"%d" % index)
        producer.flush(60)
        consumer = Consumer({**config, "group.id": "readers"})
        consumer.commit(offsets=[TopicPartition("events", 0, 100)], asynchronous=False)
        consumer.close()
        time.sleep(3)
        cluster.require_command("down")
        for name in [] if control else NODES:
            cluster.set_clock_offset(name, int(YEAR.total_seconds()))
        cluster.require_command("up", "--detach", *([] if control else ["--set=log.retention.ms=1000"]))
        time.sleep(40)
        state = read_state(config)
        if state != (RECORD_COUNT, 100):
            return BUG, f"(record_count, committed_offset)={state} after the restart"
        if control:
            return HOLDS, f"(record_count, committed_offset)={state}"

        status = cluster.run_command("status").stdout
        refusal = cluster.run_command("confirm-time")
        confirmation = cluster.require_command("confirm-time", "--time", (datetime.datetime.now(datetime.timezone.utc) + YEAR).isoformat())
        print(status, refusal.stderr, confirmation.stdout, sep="")
        time.sleep(40)
        record_count, committed_offset = read_state(config)
        holds = ("confirm-time" in status and "topic defaults differ" in status and refusal.returncode == 1
                 and record_count == 0 and committed_offset < 0 and "confirm-time" not in cluster.run_command("status").stdout)
        return HOLDS if holds else BUG, f"kept {state}; after confirm-time, record_count={record_count} and committed_offset={committed_offset}"


run_script(check_retention)
