#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# handbook-1: a topic is re-created on Kafka, copied again and switched as in docs/migration.md. Its group must receive all later records.
# --control leaves out the re-creation and the second copy.
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "interop"))
from switch_support import *

OFFSETS_TOPIC = "mm2-offsets.kafka.internal"


def produce_slowly(bootstrap, record_count):
    """MirrorMaker copies each record in its own transaction, whose marker takes an offset."""
    producer = Producer(create_config(bootstrap))
    for index in range(record_count):
        producer.produce(TOPIC, str(index))
        assert producer.flush(30) == 0, "The record was not acknowledged"
        time.sleep(0.1)


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        source, target = migration.source_bootstrap, migration.cluster.bootstrap
        create_topic(source)
        produce_values(source, range(10))
        commit_offsets(source, [10])
        mirror = start_mirroring(migration)
        assert wait_until(lambda: get_committed_offset(target) >= 10, 120), "The group's position was not copied"
        if not is_control:
            run_tool(migration, "topics", source, "--delete", "--topic", TOPIC)
            with contextlib.suppress(KafkaException):  # MirrorMaker's consumer may have created it automatically.
                create_topic(source)
            produce_values(source, range(10))
        produce_slowly(source, 190)
        commit_offsets(source, [200])
        assert wait_until(lambda: get_committed_offset(target) >= 200, 120), "The group's second position was not copied"
        if not is_control:
            result = migration.run_command("check-copy", TOPIC)
            assert "re-created" in result.stdout, result.stdout
            mirror.terminate()
            mirror.wait()
            run_tool(migration, "topics", target, "--delete", "--topic", TOPIC)
            producer = Producer(create_config(target))
            for partition, key in {(message.partition(), message.key()) for message in read_topic(target, OFFSETS_TOPIC, 25)}:
                if f'"topic":"{TOPIC}"'.encode() in key:
                    producer.produce(OFFSETS_TOPIC, None, key, partition)
            assert producer.flush(30) == 0, "The tombstones were not acknowledged"
            mirror = start_mirroring(migration)
        switch_topic(migration, mirror, [200]).kill()
        print_line(run_tool(migration, "consumer-groups", target, "--describe", "--group", GROUP_ID))
        assert sum(1 for _ in read_topic(target, TOPIC, 1)) == 200, "The copy does not have 200 records"
        produce_values(target, [f"new-{index}" for index in range(500)])
        consumer, values = Consumer(create_config(target) | {"group.id": GROUP_ID, "auto.offset.reset": "earliest"}), []
        consumer.subscribe([TOPIC])

        def has_last_record():
            values.extend(message.value() for message in consumer.consume(1000, 1) if not message.error())
            return b"new-499" in values

        assert wait_until(has_last_record, 60), "The group did not reach the end"
        consumer.close()
        received_count = sum(value.startswith(b"new-") for value in values)
        return int(received_count < 500), f"The group received {received_count} of 500 records that Tidelog acknowledged after the switch"


run_script(run_scenario)
