#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# switchover-5: add-missing-offsets GROUP TOPIC is repeated after the group has consumed on Tidelog and has stopped.
# Its committed position must not change. --control leaves out the second run.
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(100))
        consume_until(source, "99")
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 100, 120), "The group's position was not copied"
        assert run_switch(migration, mirror), "add-missing-offsets failed"
        produce_values(target, range(100, 400))
        consume_until(target, "399")
        expected_position = get_committed_offset(target)
        if not is_control:
            run_step(migration, "add-missing-offsets", GROUP_ID, TOPIC)
        position = get_committed_offset(target)
        assert position >= 0 and expected_position >= 400, f"A position was not read: {position=} {expected_position=}"
        return int(position != expected_position), f"{position=} {expected_position=}"


run_script(run_scenario)
