#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-3: Kafka has the broker-wide log.message.timestamp.type=LogAppendTime, and so has Tidelog before the commands in section 1 of docs/migration.md.
# --control gives Kafka's topic that setting instead.
from switch_support import *

SETTING = "message.timestamp.type=LogAppendTime"


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        for bootstrap in () if is_control else (source, target):
            run_tool(migration, "configs", bootstrap, "--alter", "--broker-defaults", "--add-config", f"log.{SETTING}")
        migration.prepare_cluster()  # The guide's commands follow its table of defaults.
        create_topic(source, config=dict([SETTING.split("=")]) if is_control else None)
        produce_values(source, range(100))
        time.sleep(2)
        produce_values(source, range(100, 200))
        commit_offsets(source, [200])
        switch_topic(migration, start_mirroring(migration), [200])
        source_times_ms, target_times_ms = ([message.timestamp()[1] for message in read_topic(bootstrap, TOPIC, 1)] for bootstrap in (source, target))
        assert len(source_times_ms) == len(target_times_ms) == 200, "The copy is incomplete"
        changed_count = sum(left != right for left, right in zip(source_times_ms, target_times_ms))
        lookups = [run_tool(migration, "get-offsets", bootstrap, "--topic", TOPIC, "--time", str(source_times_ms[100])).strip() for bootstrap in (source, target)]
        return int(changed_count > 0), f"{changed_count} of 200 timestamps changed. The time of record 100 gives {lookups[0]} on Kafka and {lookups[1]} on Tidelog"


run_script(run_scenario)
