#!/usr/bin/env python3
"""Follows docs/migration.md, and checks the copy and the groups' positions.

By default, an operator rewinds one group on Kafka while MirrorMaker runs. --control leaves that out.
--faults adds moves, and kills and pauses of Tidelog's brokers and a kill of MirrorMaker.
"""
import itertools
import signal
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from migration_support import *

HAS_FAULTS = "--faults" in sys.argv


def has_coordinator(consumer):
    with contextlib.suppress(KafkaException):
        return consumer.committed([TopicPartition("events", 0)], 20)


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory, broker_count=3 if HAS_FAULTS else 1) as migration:
        cluster, config = migration.cluster, {"bootstrap.servers": migration.source_bootstrap, "log_level": 0}
        admin, producer = AdminClient(config), Producer(config | {"enable.idempotence": True})
        admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
        groups, positions, record_count = {name: Consumer(config | {"group.id": name}) for name in ("current", "lagging")}, {}, 0

        def run_load(duration_seconds):
            nonlocal record_count
            for _ in range(10 * duration_seconds):
                for record_count in range(record_count + 1, record_count + 21):
                    producer.produce("events", str(record_count - 1))
                assert producer.flush(30) == 0, "The input was not acknowledged"
                positions.update(current=record_count, lagging=record_count * 9 // 10)
                for name, consumer in groups.items():
                    consumer.commit(offsets=[TopicPartition("events", 0, positions[name])], asynchronous=False)
                time.sleep(0.1)

        assert wait_until(lambda: all(map(has_coordinator, groups.values())), 60), "Kafka loaded no group coordinator"
        run_load(1)
        mirror = migration.start_mirror()
        run_load(20)
        if HAS_FAULTS:
            (directory / "admin.properties").write_text(f"bootstrap.servers={cluster.bootstrap}\n")
            migration.start_java("mover", SOURCE_DIRECTORY / "MatrixAdmin.java", directory / "admin.properties")
            for broker_id, signal_number in itertools.product((1, 2), (signal.SIGKILL, signal.SIGSTOP)):
                cluster.send_signal(f"broker-{broker_id}", signal_number)
                run_load(4)
                cluster.send_signal(f"broker-{broker_id}", signal.SIGCONT)
                cluster.run_command("up", "--detach")
                run_load(3)
            mirror.kill()
            mirror.wait()
            migration.start_mirror()
            run_load(20)
        assert wait_until(lambda: migration.run_command("check-copy", "events").returncode == 0, 120), "check-copy did not succeed"
        if not is_control:
            migration.run_command("kafka-consumer-groups.sh", "--bootstrap-server", migration.source_bootstrap, "--group", "current",
                                  "--reset-offsets", "--topic", "events", "--to-offset", "1000", "--execute")
            positions["current"] = groups["current"].committed([TopicPartition("events", 0)], 30)[0].offset
            time.sleep(30)
        values_by_offset = {message.offset(): int(message.value()) for message in read_topic(cluster.bootstrap, "events", 1)}
        resumed_positions = {}
        for name in groups:
            assert migration.run_command("add-missing-offsets", name).returncode == 0, "add-missing-offsets failed"
            consumer = Consumer(config | {"bootstrap.servers": cluster.bootstrap, "group.id": name})
            committed_offset = consumer.committed([TopicPartition("events", 0)], 30)[0].offset
            resumed_positions[name] = next((value for offset, value in values_by_offset.items() if offset >= committed_offset), record_count)
        is_exact = list(values_by_offset.values()) == list(range(record_count))
        return (int(not is_exact or any(resumed_positions[name] > positions[name] for name in groups)),
                f"is_exact={is_exact} source_positions={positions} resumed_positions={resumed_positions}")


run_script(run_scenario)
