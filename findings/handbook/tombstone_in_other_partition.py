#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# handbook-2: the tombstones for a re-created topic in docs/migration.md are written with librdkafka's default partitioner, as by kcat.
# --control writes each to its key's partition. If the guide has reset-copy, that script writes them instead.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *

OFFSETS_TOPIC = "mm2-offsets.kafka.internal"
TOPICS = ["events", "orders", "trips", "alerts"]


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        source_admin, target_admin = AdminClient(create_config(source)), AdminClient(create_config(target))

        def create_topics(record_count):
            for future in source_admin.create_topics([NewTopic(topic, 1, 1) for topic in TOPICS]).values():
                future.result()
            producer = Producer(create_config(source) | {"enable.idempotence": True})
            for index in range(record_count):
                for topic in TOPICS:
                    producer.produce(topic, str(index))
            assert producer.flush(30) == 0, "The records were not acknowledged"

        def read_values(topic):
            return [int(message.value()) for message in read_topic(target, topic, 1)] if topic in target_admin.list_topics().topics else []

        create_topics(100)
        mirror = start_mirroring(migration)
        assert wait_until(lambda: all(99 in read_values(topic) for topic in TOPICS), 120), "The first copy is incomplete"
        mirror.terminate()
        mirror.wait()
        for admin in (source_admin, target_admin):
            for future in admin.delete_topics(TOPICS).values():
                future.result()
        create_topics(150)
        if (directory / "bin/reset-copy").exists():
            assert all(migration.run_command("reset-copy", topic).returncode == 0 for topic in TOPICS), "reset-copy failed"
        else:
            producer = Producer(create_config(target))
            for partition, key in {(message.partition(), message.key()) for message in read_topic(target, OFFSETS_TOPIC, 25)}:
                producer.produce(OFFSETS_TOPIC, None, key, partition if is_control else -1)
            assert producer.flush(30) == 0, "The tombstones were not acknowledged"
        start_mirroring(migration)
        assert wait_until(lambda: all(149 in read_values(topic) for topic in TOPICS), 120), "The second copy did not reach the end"
        record_counts = {topic: len(read_values(topic)) for topic in TOPICS}
        approved_topics = [topic for topic in TOPICS if record_counts[topic] != 150 and migration.run_command("check-copy", topic).returncode == 0]
        return int(set(record_counts.values()) != {150}), f"Copied of 150 records each: {record_counts}. Incomplete, but approved by check-copy: {approved_topics}"


run_script(run_scenario)
