#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# switchover-3: check-copy succeeds at offset 100. The topic is then re-created with 300 records and copied again with reset-copy.
# A group at offset 100 must be refused or receive the other 200. --control leaves out the first check-copy.
from switchover_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(80))
        commit_offsets(source, [80])
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 80, 120), "The group's position was not copied"
        producer = Producer(create_config(source))
        for index in range(80, 100):  # Each record gets its own transaction marker on Tidelog.
            producer.produce(TOPIC, str(index))
            assert producer.flush(30) == 0, "The record was not acknowledged"
            time.sleep(0.1)
        if not is_control:
            wait_for_copy(migration)
        stop_mirror(mirror)
        recreate_topic(migration, 1)
        produce_values(source, range(300))
        commit_offsets(source, [100])
        assert run_step(migration, "reset-copy", TOPIC), "reset-copy failed"
        if not run_switch(migration, migration.start_mirror()):
            return 0, "add-missing-offsets refused the group"
        skipped_count = len({str(index) for index in range(100, 300)} - set(consume_until(target, "299")))
        return int(skipped_count > 0), f"The group skipped {skipped_count} of 200 unread records"


run_script(run_scenario)
