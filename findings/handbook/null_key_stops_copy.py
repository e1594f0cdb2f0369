#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# handbook-5: a topic on Kafka has a record without a key from before it became compacted. docs/migration.md must copy it and the other topics.
# --control gives the record a key.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        run_tool(migration, "topics", source, "--create", "--topic", "other")
        produce_values(source, [0], key="key" if is_control else None)
        run_tool(migration, "configs", source, "--alter", "--topic", TOPIC, "--add-config", "cleanup.policy=compact")
        mirror = start_mirroring(migration)
        admin, producer = AdminClient(create_config(target)), Producer(create_config(source))
        assert wait_until(lambda: {TOPIC, "other"} <= admin.list_topics().topics.keys(), 120), "The topics were not created"
        time.sleep(20)
        producer.produce("other", "value")
        assert producer.flush(30) == 0, "The record was not acknowledged"

        def count_records():
            return sum(1 for topic in (TOPIC, "other") for _ in read_topic(target, topic, 1))

        remedy = re.search(r"`InvalidRecordException`.*Set `(.*?)`", (Path(launcher).parent / "docs/migration.md").read_text())
        if remedy and not is_control:
            assert wait_until(lambda: "InvalidRecordException" in (directory / "mirror.log").read_text(), 45), "No record was refused"
            for bootstrap in (source, target):
                run_tool(migration, "configs", bootstrap, "--alter", "--topic", TOPIC, "--add-config", remedy[1])
            mirror.terminate()
            mirror.wait()
            migration.start_mirror()
        is_complete = wait_until(lambda: count_records() == 2, 45, 3)
        exception_names = set(re.findall(r"Caused by: [\w.]+\.(\w+)", (directory / "mirror.log").read_text()))
        return int(not is_complete), f"{count_records()} of 2 records are copied: {exception_names=}"


run_script(run_scenario)
