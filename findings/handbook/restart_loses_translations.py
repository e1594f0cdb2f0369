#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# handbook-3: step 3 of docs/migration.md restarts MirrorMaker for one topic, 15 s after it has copied the last records of another.
# The other topic's group has read to the end, so its switch must succeed and repeat nothing. --control leaves out step 3.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *

PARTITION_COUNT = 500


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source, PARTITION_COUNT)
        producer = Producer(create_config(source) | {"enable.idempotence": True})
        for index in range(5 * PARTITION_COUNT):
            producer.produce(TOPIC, str(index), partition=index % PARTITION_COUNT)
        assert producer.flush(90) == 0, "The records were not acknowledged"
        commit_offsets(source, [5] * PARTITION_COUNT)
        mirror, admin = start_mirroring(migration), AdminClient(create_config(target))
        assert wait_until(lambda: TOPIC in admin.list_topics().topics, 120), "The topic was not created"
        assert wait_until(lambda: sum(1 for _ in read_topic(target, TOPIC, PARTITION_COUNT)) == 5 * PARTITION_COUNT, 120), "The copy is incomplete"
        time.sleep(15)
        if not is_control:
            mirror.terminate()
            mirror.wait()
            assert migration.run_command("exclude-from-mirror", "other", "other-readers").returncode == 0, "exclude-from-mirror failed"
            migration.start_mirror()
        expected_offsets = {message.partition(): message.offset() + 1 for message in read_topic(target, TOPIC, PARTITION_COUNT)}
        consumer = Consumer(create_config(target) | {"group.id": GROUP_ID})

        def count_untranslated():
            positions = consumer.committed([TopicPartition(TOPIC, partition) for partition in expected_offsets], 30)
            untranslated_count = sum(position.offset < expected_offsets[position.partition] for position in positions)
            print_line(f"{untranslated_count=}")
            return untranslated_count

        wait_until(lambda: count_untranslated() == 0, 120, 15)
        assert wait_until(lambda: migration.run_command("check-copy", TOPIC).returncode == 0, 150), "check-copy did not succeed"
        result = migration.run_command("add-missing-offsets", GROUP_ID, TOPIC)
        untranslated_count = count_untranslated()
        return int(untranslated_count > 0), (f"{untranslated_count} of {PARTITION_COUNT} positions are missing or before the end. "
                                             f"add-missing-offsets exited with {result.returncode}: {result.stderr.splitlines()[-1:]}")


run_script(run_scenario)
