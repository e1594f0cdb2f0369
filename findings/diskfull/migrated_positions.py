#!/usr/bin/env python3
"""Migrates groups with unusual positions by docs/migration.md. A group that `add-missing-offsets` accepts must skip no record.

--control rewinds no group.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "frameworks"))
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from migration_support import *


def create_consumer(bootstrap, group):
    return Consumer({"bootstrap.servers": bootstrap, "group.id": group, "enable.auto.commit": False, "log_level": 0})


def commit_offset(bootstrap, group, offset):
    consumer = create_consumer(bootstrap, group)
    consumer.commit(offsets=[TopicPartition("events", 0, offset)], asynchronous=False)
    consumer.close()


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        admin = AdminClient({"bootstrap.servers": source})
        admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
        producer = Producer({"bootstrap.servers": source, "transactional.id": "writer", "log_level": 0})
        producer.init_transactions(60)
        for transaction_index in range(20):
            producer.begin_transaction()
            for index in range(20):
                producer.produce("events", f"{transaction_index}/{index}")
            producer.flush(30)
            (producer.commit_transaction if transaction_index % 3 else producer.abort_transaction)(30)
        source_offsets = {message.value(): message.offset() for message in read_topic(source, "events", 1)}
        positions = {"finished": 419, "partial": 200, "rewound": 419, "rewound-by-one": 419}
        for group, offset in positions.items():
            commit_offset(source, group, offset)
        migration.start_mirror()
        assert wait_until(lambda: create_consumer(target, "rewound").committed([TopicPartition("events", 0)], 20)[0].offset > 0, 150), "No position was copied"
        changes = {"new-at-zero": 0} | ({} if is_control else {"rewound": 30, "rewound-by-one": 418})
        for group, offset in changes.items():
            commit_offset(source, group, offset)
        assert wait_until(lambda: migration.run_command("check-copy", "events").returncode == 0, 120), "check-copy did not succeed"
        copied = [(message.offset(), source_offsets[message.value()]) for message in read_topic(target, "events", 1)]
        skipping_groups = []
        for group, source_offset in (positions | changes).items():
            result = migration.run_command("add-missing-offsets", group, "events")
            offset = create_consumer(target, group).committed([TopicPartition("events", 0)], 20)[0].offset
            skipped_count = sum(upstream >= source_offset and (offset < 0 or downstream < offset) for downstream, upstream in copied)
            print_line(f"{group=} exit_code={result.returncode} {offset=} {skipped_count=} {result.stderr.strip()[-120:]}")
            if skipped_count and not result.returncode:
                skipping_groups.append(group)
        return int(bool(skipping_groups)), f"{skipping_groups=}"


run_script(run_scenario)
