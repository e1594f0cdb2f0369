#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-4: a read_committed kafka-go group that has read a topic without transactions to its end is switched as in docs/migration.md.
# One record is then produced. --control leaves both on Kafka. KAFKA_GO_PRINTER is the program of kafka_go_printer.go.
from switch_support import *

PARTITION_COUNT = 3


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source = migration.source_bootstrap
        create_topic(source, PARTITION_COUNT)
        for partition in range(PARTITION_COUNT):
            produce_values(source, range(10), partition)
        commit_offsets(source, [10] * PARTITION_COUNT)
        switch_topic(migration, start_mirroring(migration), [10] * PARTITION_COUNT)
        bootstrap = source if is_control else migration.cluster.bootstrap
        produce_values(bootstrap, ["new"])
        lines = subprocess.check_output([os.environ["KAFKA_GO_PRINTER"], bootstrap, TOPIC, GROUP_ID], text=True).splitlines()
        print("\n".join(lines))
        unexpected_count = sum('value="new"' not in line for line in lines)
        assert len(lines) - unexpected_count == 1, "The new record was not received once"
        return int(unexpected_count > 0), f"kafka-go received {unexpected_count} records that no application produced"


run_script(run_scenario)
