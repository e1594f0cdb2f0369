#!/usr/bin/env python3
"""Migrates a Streams application with group.protocol=streams by docs/migration.md, and changes its protocol in step 3, after MirrorMaker has started.

--control changes the protocol before MirrorMaker starts.
"""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "frameworks"))
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from migration_support import *

KEY_COUNT, RECORDS_PER_KEY, SYNC_WAIT_SECONDS = 10, 100, 45


def send_records(bootstrap, records_per_key):
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0})
    for index in range(KEY_COUNT * records_per_key):
        producer.produce("input", "value", str(index % KEY_COUNT))
    assert producer.flush(30) == 0, "The input was not acknowledged"


def read_counts(bootstrap):
    return list({message.key(): int(message.value()) for message in read_topic(bootstrap, "counts", 1)}.values())


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap

        def start_application(name, bootstrap, protocol):
            return migration.start_java(f"{name}-{protocol}", SOURCE_DIRECTORY / "CountingStream.java", bootstrap, protocol, directory / f"{name}-state")

        def wait_for_state(tool, state):
            command = (tool, "--bootstrap-server", source, "--describe", "--state", "--group", "counter")
            assert wait_until(lambda: state in migration.run_command(*command).stdout, 120, 2), f"The group did not reach state={state}"

        def wait_for_copy(topic):
            assert wait_until(lambda: migration.run_command("check-copy", topic).returncode == 0, 240), f"check-copy failed for topic={topic}"

        admin = AdminClient({"bootstrap.servers": source})
        for future in admin.create_topics([NewTopic(name, 1, 1) for name in ("input", "counts")]).values():
            future.result()
        send_records(source, RECORDS_PER_KEY)
        application = start_application("source", source, "streams")
        assert wait_until(lambda: read_counts(source) == [RECORDS_PER_KEY] * KEY_COUNT, 120), "The application did not count its input on Kafka"
        if not is_control:
            migration.start_mirror()
            wait_for_copy("input")
            print_line("Step 2: MirrorMaker has copied the input")
        application.terminate()
        wait_for_state("kafka-streams-groups.sh", "Empty")
        application = start_application("source", source, "classic")
        wait_for_state("kafka-consumer-groups.sh", "Stable")
        print_line("Step 3: the application runs with group.protocol=classic")
        if is_control:
            migration.start_mirror()
        application.terminate()
        wait_for_state("kafka-consumer-groups.sh", "Empty")
        wait_for_copy("input")
        wait_for_copy(next(name for name in admin.list_topics(timeout=20).topics if name.endswith("-changelog")))
        time.sleep(SYNC_WAIT_SECONDS)
        for command in (("kafka-consumer-groups.sh", "--bootstrap-server", target, "--describe", "--group", "counter"), ("add-missing-offsets", "counter")):
            result = migration.run_command(*command)
            print_line(f"{command[0]}: exit_code={result.returncode} output={' '.join((result.stdout + result.stderr).split())[:400]}")
        if result.returncode:
            return 0, "add-missing-offsets refused the group"
        send_records(target, 1)
        start_application("target", target, "streams")
        assert wait_until(lambda: RECORDS_PER_KEY not in read_counts(target), 120), "The application did not continue on Tidelog"
        time.sleep(5)
        counts = read_counts(target)
        return int(counts != [RECORDS_PER_KEY + 1] * KEY_COUNT), f"expected_count={RECORDS_PER_KEY + 1} counts={counts}"


run_script(run_scenario)
