#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-1: after the switch of docs/migration.md, an operator raises the topic's retention on Tidelog and writes records that need it.
# MirrorMaker keeps running. It is restarted once, or with --wait reaches its next synchronization after 10 minutes. --control stops it.
from switch_support import *


def run_scenario(launcher, port, directory, is_control):
    settings = [f"--set={name}=2000" for name in ("flush.interval.ms", "history.poll.interval.ms", "history.index.interval.ms")]
    with start_migration(launcher, port, directory, *settings) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(10))
        commit_offsets(source, [10])
        mirror = switch_topic(migration, start_mirroring(migration), [10])
        admin = AdminClient(create_config(target))

        def get_retention_ms():
            resource = ConfigResource("topic", TOPIC)
            return int(admin.describe_configs([resource])[resource].result()["retention.ms"].value)

        expected_retention_ms = 30 * 24 * HOUR_MS
        run_tool(migration, "configs", target, "--alter", "--topic", TOPIC, "--add-config", f"retention.ms={expected_retention_ms}")
        # Retention deletes only a prefix, so the copied records are removed first. The old timestamps replace a wait of 7 days.
        list(admin.delete_records([TopicPartition(TOPIC, 0, -1)]).values())[0].result(60)
        time.sleep(6)
        produce_values(target, range(1000), timestamp=int(time.time() * 1000) - 8 * 24 * HOUR_MS)
        time.sleep(10)
        count_records = lambda: sum(1 for _ in read_topic(target, TOPIC, 1))
        assert count_records() == 1000 and get_retention_ms() == expected_retention_ms, "The records or the setting are missing before the trigger"
        waits = "--wait" in sys.argv
        if is_control or not waits:
            mirror.terminate()
            mirror.wait()
        if not is_control and not waits:
            migration.start_mirror()
        wait_until(lambda: count_records() < 1000, 640 if waits else 75, 3)
        record_count, retention_ms = count_records(), get_retention_ms()
        return int(record_count < 1000 or retention_ms != expected_retention_ms), f"{record_count} of 1000 acknowledged records remain: {retention_ms=} {expected_retention_ms=}"


run_script(run_scenario)
