#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-9: a re-created topic is copied again as docs/migration.md says, and one of its two partitions is empty. --control fills both.
from switch_support import *

OFFSETS_TOPIC = "mm2-offsets.kafka.internal"


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        admin = AdminClient(create_config(target))
        count_partitions = lambda topic: len(getattr(admin.list_topics(timeout=20).topics.get(topic), "partitions", ()))
        is_copied = lambda record_count: count_partitions(TOPIC) and sum(1 for _ in read_topic(target, TOPIC, 2)) == record_count
        create_topic(source, 2)
        for partition in (0, 1):
            produce_values(source, range(10), partition)
        mirror = start_mirroring(migration)
        assert wait_until(lambda: is_copied(20), 120, 2), "The first topic was not copied"
        mirror.terminate()
        mirror.wait()
        for bootstrap in (source, target):
            run_tool(migration, "topics", bootstrap, "--delete", "--topic", TOPIC)
        producer = Producer(create_config(target))
        for message in read_topic(target, OFFSETS_TOPIC, count_partitions(OFFSETS_TOPIC)):
            if f'"topic":"{TOPIC}"'.encode() in message.key():
                producer.produce(OFFSETS_TOPIC, None, message.key(), message.partition())
        assert producer.flush(30) == 0, "The tombstones were not acknowledged"
        create_topic(source, 2)
        for partition in (0, 1) if is_control else (0,):
            produce_values(source, range(5), partition)
        start_mirroring(migration)
        assert wait_until(lambda: is_copied(10 if is_control else 5), 120, 2), "The second topic was not copied"
        result = migration.run_command("check-copy", TOPIC)
        return int(result.returncode != 0), f"For a complete copy, check-copy exits with {result.returncode}: {result.stdout.strip()}"


run_script(run_scenario)
