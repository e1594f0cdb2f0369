#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# switchover-2: check-copy must approve the exact copy of a LogAppendTime topic whose records have 400 bytes. --control uses CreateTime.
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source, config={"message.timestamp.type": "CreateTime" if is_control else "LogAppendTime"})
        produce_values(source, [str(index) * 400 for index in range(10)])
        commit_offsets(source, [10])
        start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 10, 120), "The group's position was not copied"

        def list_records(bootstrap):
            return [(message.timestamp()[1], message.key(), message.value()) for message in read_topic(bootstrap, TOPIC, 1)]

        assert wait_until(lambda: list_records(source) == list_records(target), 30), "The copy is not exact"
        is_approved = any(run_step(migration, "check-copy", TOPIC) for _ in range(2))
        return int(not is_approved), f"The copy is exact, and check-copy gave {is_approved=}"


run_script(run_scenario)
