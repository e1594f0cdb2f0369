#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# switchover-1: a topic is re-created and copied again with reset-copy. Partition 1 gets no record before the switch.
# The group must receive all later records. --control writes one record to partition 1 of the new topic.
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source, 2)
        produce_values(source, range(100), 1)
        consume_until(source, "99")
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target, 1) >= 100, 120), "The group's position was not copied"
        stop_mirror(mirror)
        recreate_topic(migration, 2)
        for partition in range(2 if is_control else 1):
            produce_values(source, ["recreated"], partition)
            consume_until(source, "recreated")
        assert run_step(migration, "reset-copy", TOPIC), "reset-copy failed"
        if not run_switch(migration, migration.start_mirror()):
            return 2, "add-missing-offsets refused a group that has read to the end"
        position = get_committed_offset(target, 1)
        produce_values(target, [f"new-{index}" for index in range(300)], 1)
        received_count = sum(value.startswith("new-") for value in consume_until(target, "new-299"))
        return int(received_count < 300), f"From {position=}, the group received {received_count} of 300 records acknowledged after the switch"


run_script(run_scenario)
