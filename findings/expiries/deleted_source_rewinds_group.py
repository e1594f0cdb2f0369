#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# expiries-2: a topic that was copied again is switched, consumed on Tidelog and deleted on Kafka. add-missing-offsets is then repeated.
# The group's committed position must not change. --control keeps the topic on Kafka.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "switchover"))
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(10))
        commit_offsets(source, [10])
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 10, 120), "The group's position was not copied"
        stop_mirror(mirror)
        recreate_topic(migration, 1)
        produce_values(source, range(100))
        commit_offsets(source, [100])
        assert run_step(migration, "reset-copy", TOPIC), "reset-copy failed"
        assert run_switch(migration, migration.start_mirror()), "add-missing-offsets failed"
        produce_values(target, range(100, 400))
        consume_until(target, "399")
        expected_position = get_committed_offset(target)
        if not is_control:
            run_tool(migration, "topics", source, "--delete", "--topic", TOPIC)
        run_step(migration, "add-missing-offsets", GROUP_ID, TOPIC)
        position = get_committed_offset(target)
        assert position >= 0 and expected_position >= 400, f"A position was not read: {position=} {expected_position=}"
        return int(position != expected_position), f"{position=} {expected_position=}"


run_script(run_scenario)
