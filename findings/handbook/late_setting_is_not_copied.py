#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# handbook-4: a topic's retention is raised on Kafka shortly before its switch in docs/migration.md.
# --control raises it before MirrorMaker starts.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *
from pipeline_support import FAST_MAINTENANCE_ARGUMENTS

EXPECTED_RETENTION_MS = 30 * 24 * HOUR_MS


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory, *FAST_MAINTENANCE_ARGUMENTS) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source, config={"retention.ms": str(EXPECTED_RETENTION_MS)} if is_control else {})
        mirror, admin = start_mirroring(migration), AdminClient(create_config(target))
        assert wait_until(lambda: TOPIC in admin.list_topics().topics, 120), "The topic was not created"
        time.sleep(20)
        run_tool(migration, "configs", source, "--alter", "--topic", TOPIC, "--add-config", f"retention.ms={EXPECTED_RETENTION_MS}")
        # The old timestamps replace a wait of 7 days.
        produce_values(source, range(1000), timestamp=int(time.time() * 1000) - 8 * 24 * HOUR_MS)
        commit_offsets(source, [1000])
        switch_topic(migration, mirror, [1000])

        def count_records(bootstrap):
            return sum(1 for _ in read_topic(bootstrap, TOPIC, 1))

        wait_until(lambda: count_records(target) < 1000, 20, 3)
        assert count_records(source) == 1000, "Kafka does not have the records"
        resource = ConfigResource("topic", TOPIC)
        retention_ms, record_count = int(admin.describe_configs([resource])[resource].result()["retention.ms"].value), count_records(target)
        return int(record_count < 1000 or retention_ms != EXPECTED_RETENTION_MS), f"Tidelog has {record_count} of Kafka's 1000 records: {retention_ms=} {EXPECTED_RETENTION_MS=}"


run_script(run_scenario)
