#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-2: after the switch of docs/migration.md, an operator rewinds the group on Tidelog and starts its consumer 15 s later.
# MirrorMaker keeps running. --control stops it.
from switch_support import *


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(1000))
        commit_offsets(source, [1000])
        mirror = switch_topic(migration, start_mirroring(migration), [1000])
        if is_control:
            mirror.terminate()
            mirror.wait()
        produce_values(target, range(1000, 1010))
        commit_offsets(target, [max(message.offset() for message in read_topic(target, TOPIC, 1)) + 1])
        print(run_tool(migration, "consumer-groups", target, "--group", GROUP_ID, "--reset-offsets", "--topic", TOPIC, "--to-earliest", "--execute"))
        time.sleep(15)
        committed_offset = get_committed_offset(target)
        output = run_tool(migration, "console-consumer", target, "--group", GROUP_ID, "--topic", TOPIC, "--timeout-ms", "10000")
        record_count = sum(line.isdigit() for line in output.splitlines())
        return int(record_count < 1010), f"After --to-earliest, the group has {committed_offset=} and receives {record_count} of 1010 records"


run_script(run_scenario)
