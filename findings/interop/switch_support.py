"""Re-exports the migration support of ../frameworks, and runs section 3 of docs/migration.md."""
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "frameworks"))
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from migration_support import *

TOPIC, GROUP_ID, HOUR_MS = "events", "readers", 3_600_000


def create_config(bootstrap):
    return {"bootstrap.servers": bootstrap, "log_level": 0}


def create_topic(bootstrap, partition_count=1, config=None):
    admin = AdminClient(create_config(bootstrap))
    admin.create_topics([NewTopic(TOPIC, partition_count, 1, config=config or {})])[TOPIC].result()


def produce_values(bootstrap, values, partition=0, **options):
    producer, errors = Producer(create_config(bootstrap) | {"enable.idempotence": True}), []
    for value in values:
        producer.produce(TOPIC, str(value), partition=partition, on_delivery=lambda error, _: errors.append(error), **options)
    assert producer.flush(30) == 0 and not any(errors), f"The records were not acknowledged: {errors}"


def commit_offsets(bootstrap, offsets):
    consumer = Consumer(create_config(bootstrap) | {"group.id": GROUP_ID})

    def try_commit():
        with contextlib.suppress(KafkaException):
            return consumer.commit(offsets=[TopicPartition(TOPIC, *pair) for pair in enumerate(offsets)], asynchronous=False)

    assert wait_until(try_commit, 60), "The commit failed"
    consumer.close()


def get_committed_offset(bootstrap, partition=0):
    """Returns a negative number if there is none."""
    with contextlib.closing(Consumer(create_config(bootstrap) | {"group.id": GROUP_ID})) as consumer, contextlib.suppress(KafkaException):
        return consumer.committed([TopicPartition(TOPIC, partition)], 30)[0].offset
    return -1


def run_tool(migration, name, bootstrap, *arguments):
    result = migration.run_command(f"kafka-{name}.sh", "--bootstrap-server", bootstrap, *arguments)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def start_mirroring(migration):
    """Records the topic ids, as the guide requires after a creation."""
    (migration.directory / "kafka-topics.txt").write_text(run_tool(migration, "topics", migration.source_bootstrap, "--describe"))
    return migration.start_mirror()


def switch_topic(migration, mirror, end_offsets):
    """Runs steps 2 to 4 for a group that has read to `end_offsets`, which have no gaps. Returns the running MirrorMaker."""
    assert wait_until(lambda: migration.run_command("check-copy", TOPIC).returncode == 0, 150), "check-copy did not succeed"
    assert wait_until(lambda: all(get_committed_offset(migration.cluster.bootstrap, partition) >= offset
                                  for partition, offset in enumerate(end_offsets)), 90), "The group's position was not copied"
    if (migration.directory / "bin/exclude-from-mirror").exists():  # An earlier guide has no such step.
        mirror.terminate()
        mirror.wait()
        assert migration.run_command("exclude-from-mirror", TOPIC, GROUP_ID).returncode == 0, "exclude-from-mirror failed"
        mirror = migration.start_mirror()
    assert migration.run_command("add-missing-offsets", GROUP_ID, TOPIC).returncode == 0, "add-missing-offsets failed"
    print_line("The topic is switched")
    return mirror
