#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Follows docs/migration.md in two stages, with transactions, a compacted topic, large records and groups of both protocols.
# MirrorMaker and a broker are killed during the copy. --control leaves out the kills.
import random
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *

PARTITION_COUNT = 3
TOPIC_CONFIGS = {"fleet.orders": {}, "images": {"max.message.bytes": "8000000"}, "states": {"cleanup.policy": "compact"}}
STAGES = [("billing team", "classic", ["fleet.orders"]), ("index.v2", "consumer", ["images", "states"])]


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory, broker_count=2) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        admin = AdminClient(create_config(source))
        for future in admin.create_topics([NewTopic(name, PARTITION_COUNT, 1, config=config) for name, config in TOPIC_CONFIGS.items()]).values():
            future.result()
        producer = Producer(create_config(source) | {"transactional.id": "writer", "message.max.bytes": 8_000_000})
        producer.init_transactions()
        expected, failures = {name: [] for name in TOPIC_CONFIGS}, []

        def run_load(topics, duration_seconds, value_size=20):
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                records = [(topic, (partition, random.randbytes(8), random.choice([None, b"", *[random.randbytes(value_size)] * 8]),
                                    int(time.time() * 1000) - random.randrange(24 * HOUR_MS), [("a", b"1"), ("a", None)]))
                           for topic in topics for partition in range(PARTITION_COUNT)]
                producer.begin_transaction()
                for topic, (partition, key, value, timestamp, headers) in records:
                    producer.produce(topic, value, key, partition, timestamp=timestamp, headers=headers)
                producer.flush()
                if value_size == 20 and random.random() < 0.3:
                    producer.abort_transaction()
                else:
                    producer.commit_transaction()
                    for topic, record in records:
                        expected[topic].append(record)
                time.sleep(0.02)

        def consume_to_end(bootstrap, group_id, protocol, topics):
            consumer = Consumer(create_config(bootstrap) | {"group.id": group_id, "group.protocol": protocol, "auto.offset.reset": "earliest",
                                                            "enable.partition.eof": True})
            consumer.subscribe(topics)
            ended_partitions, record_count = set(), 0
            while len(ended_partitions) < PARTITION_COUNT * len(topics):
                message = consumer.poll(60)
                assert message is not None, f"{group_id} did not reach the end at {bootstrap}"
                if message.error():
                    ended_partitions.add((message.topic(), message.partition()))
                else:
                    record_count += 1
            consumer.close()
            return record_count

        def run_step(*arguments):
            result = migration.run_command(*arguments)
            print_line(f"{arguments} exited with {result.returncode}: {result.stdout[-500:]} {result.stderr[-300:] if result.returncode else ''}")
            return result.returncode == 0

        run_load(["images"], 0.01, 5_000_000)
        run_load(TOPIC_CONFIGS, 2)
        for stage in STAGES:
            consume_to_end(source, *stage)
        mirror = start_mirroring(migration)
        for index, (group_id, protocol, topics) in enumerate(STAGES):
            remaining_topics = [topic for stage in STAGES[index:] for topic in stage[2]]
            run_load(remaining_topics, 20)
            if not is_control:
                migration.cluster.send_signal("broker-1", signal.SIGKILL)
                run_load(remaining_topics, 4)
                mirror.kill()
                migration.cluster.run_command("up", "--detach")
                mirror = migration.start_mirror()
            consume_to_end(source, group_id, protocol, topics)
            for topic in topics:
                assert wait_until(lambda: run_step("check-copy", topic), 150), "check-copy did not succeed"
            mirror.terminate()
            mirror.wait()
            assert all(run_step("exclude-from-mirror", topic, group_id) for topic in topics * 2), "exclude-from-mirror failed"
            if topics != remaining_topics:
                mirror = migration.start_mirror()
            assert all(run_step("add-missing-offsets", group_id, topic) for topic in topics), "add-missing-offsets failed"
            target_producer = Producer(create_config(target))
            for topic in topics:
                copied = [(message.partition(), message.key(), message.value(), message.timestamp()[1], message.headers())
                          for message in read_topic(target, topic, PARTITION_COUNT)]
                if sorted(copied, key=lambda record: record[0]) != sorted(expected[topic], key=lambda record: record[0]):
                    failures.append(f"{topic} differs: {len(copied)} of {len(expected[topic])} records")
                for key in range(100):
                    target_producer.produce(topic, "new", str(key))
            assert target_producer.flush(30) == 0, "The new records were not acknowledged"
            if (record_count := consume_to_end(target, group_id, protocol, topics)) != 100 * len(topics):
                failures.append(f"{group_id} received {record_count} records instead of {100 * len(topics)}")
        return int(bool(failures)), f"record_count={sum(map(len, expected.values()))} {failures=}"


run_script(run_scenario)
