#!/usr/bin/env python3
"""Migrates an exactly-once Streams application with group.protocol=streams by docs/migration.md. --control uses group.protocol=classic."""
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from migration_support import *

KEY_COUNT, RECORDS_PER_KEY = 10, 100


def send_records(bootstrap, records_per_key):
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0})
    for index in range(KEY_COUNT * records_per_key):
        producer.produce("input", "value", str(index % KEY_COUNT))
    assert producer.flush(30) == 0, "The input was not acknowledged"


def read_counts(bootstrap):
    return list({message.key(): int(message.value()) for message in read_topic(bootstrap, "counts", 1)}.values())


def run_scenario(launcher, port, directory, is_control):
    protocol = "classic" if is_control else "streams"
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        admin = AdminClient({"bootstrap.servers": source})
        for future in admin.create_topics([NewTopic(name, 1, 1) for name in ("input", "counts")]).values():
            future.result()
        send_records(source, RECORDS_PER_KEY)
        application = migration.start_java("source-application", SOURCE_DIRECTORY / "CountingStream.java", source, protocol, directory / "source-state")
        assert wait_until(lambda: read_counts(source) == [RECORDS_PER_KEY] * KEY_COUNT, 90), "The application did not count its input on Kafka"
        migration.start_mirror()
        application.terminate()
        application.wait(60)
        if not is_control and migration.run_command("add-missing-offsets", "counter").stdout.count("group.protocol=streams"):
            # The guide's first step for such an application.
            describe_state = ("kafka-streams-groups.sh", "--bootstrap-server", source, "--describe", "--state", "--group", "counter")
            assert wait_until(lambda: "Empty" in migration.run_command(*describe_state).stdout, 90), "The streams group did not become empty"
            application = migration.start_java("classic-application", SOURCE_DIRECTORY / "CountingStream.java", source, "classic", directory / "source-state")
            assert wait_until(lambda: "Stable" in migration.run_command("kafka-consumer-groups.sh", *describe_state[1:]).stdout, 90), "No classic group formed"
            application.terminate()
            application.wait(60)
            assert wait_until(lambda: "Empty" in migration.run_command("kafka-consumer-groups.sh", *describe_state[1:]).stdout, 90), "The group did not become empty"
        assert wait_until(lambda: migration.run_command("check-copy", "input").returncode == 0, 180), "check-copy did not succeed"
        changelog = next(name for name in admin.list_topics(timeout=20).topics if name.endswith("-changelog"))
        assert wait_until(lambda: migration.run_command("check-copy", changelog).returncode == 0, 90), "check-copy did not succeed"
        time.sleep(20)
        for command in (("kafka-consumer-groups.sh", "--bootstrap-server", target, "--describe", "--group", "counter"), ("add-missing-offsets", "counter")):
            result = migration.run_command(*command)
            print_line(f"{command[0]}: exit_code={result.returncode} output={' '.join((result.stdout + result.stderr).split())[:400]}")
        if result.returncode:
            return 2, "add-missing-offsets refused the group"
        send_records(target, 1)
        migration.start_java("target-application", SOURCE_DIRECTORY / "CountingStream.java", target, protocol, directory / "target-state")
        assert wait_until(lambda: RECORDS_PER_KEY not in read_counts(target), 90), "The application did not continue on Tidelog"
        time.sleep(5)
        counts = read_counts(target)
        return int(counts != [RECORDS_PER_KEY + 1] * KEY_COUNT), f"protocol={protocol} expected_count={RECORDS_PER_KEY + 1} counts={counts}"


run_script(run_scenario)
