#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Transactions span the bucket, an idle WAL with a damaged frame, and that WAL's successor. After abandon-wal, no aborted record may be
# visible, and no committed record outside the lost range may be missing. With --control, there is no damage.
import os
import re
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, Cluster, TopicPartition, print_event, run_scenario, send_record, wait_until

TOPICS = {"events": {}, "table": {"cleanup.policy": "compact", "max.compaction.lag.ms": 1000}}
# Each transaction has a record in the phases from the first number to the second, and ends in the latter.
# Phase 0 is uploaded, phase 1 is in the damaged WAL, and phase 2 is in its successor.
SPANS = [(first, last, committed) for first in range(3) for last in range(first, 3) for committed in (False, True)]


def run_test():
    settings = {"memory.bytes": "1536MiB", "wal.capacity.bytes": "256MiB", "flush.interval.ms": 25000, "history.poll.interval.ms": 1000,
                "history.compression.enabled": "false"}
    with Cluster(settings, broker_count=2) as cluster:
        producers = {span: cluster.create_producer({"transactional.id": chr(ord("a") + index), "transaction.timeout.ms": 300_000}) for index, span in enumerate(SPANS)}
        for producer in producers.values():
            producer.init_transactions(60)
        for topic, config in TOPICS.items():
            cluster.create_topic(topic, config=config)
            cluster.run_command("move", topic, 0, 1).check_returncode()
        for index in range(len(SPANS)):
            cluster.run_command("move", "__transaction_state", (ord("a") + index) % 50, 0).check_returncode()
        records = []

        def run_phase(phase):
            for span, producer in producers.items():
                if span[0] == phase:
                    producer.begin_transaction()
                for topic in TOPICS if span[0] <= phase <= span[1] else []:
                    value = f"{topic} {span} {phase}".encode()
                    records.append((topic, send_record(producer, topic, value, value), value, span, phase))
            for span, producer in producers.items():
                if span[1] == phase:
                    (producer.commit_transaction if span[2] else producer.abort_transaction)(60)

        run_phase(0)
        wait_until(lambda: cluster.find_objects(records[-1][2]), 60, "the upload")
        time.sleep(2)
        run_phase(1)
        time.sleep(7)
        wal_epoch, volume_id = re.findall(r"Opening Wal\[walEpoch=(\d+), volumeId=([\w-]+)", cluster.read_log("broker-1"))[0]
        if not IS_CONTROL:
            with open(cluster.directory / f"nodes/volume-service-0/data/volumes/{volume_id}.data", "r+b") as volume:
                os.pwrite(volume.fileno(), b"?", volume.read().index(next(record[2] for record in records if record[4] == 1)))
        cluster.send_signal("broker-1", signal.SIGKILL)
        run_phase(2)
        if not IS_CONTROL:
            wait_until(lambda: "WAL_CORRUPT" in str(cluster.get_status()), 40, "the report of the damage")
            result = cluster.run_command("abandon-wal", wal_epoch, "--confirm", "--force")
            print_event(*[line for line in result.stdout.splitlines() if line.startswith("events")])
            result.check_returncode()
        # The documents allow the abort of a committed transaction whose marker is lost.
        required = {value for _, _, value, span, phase in records if span[2] and (IS_CONTROL or (phase != 1 and span[1] != 1))}
        forbidden = {value for _, _, value, span, _ in records if not span[2]}
        wrong = set()
        for delay_seconds in (2, 45):
            time.sleep(delay_seconds)
            for topic in TOPICS:
                consumer, received = cluster.create_consumer(), set()
                consumer.assign([TopicPartition(topic, 0, -2)])
                while (message := consumer.poll(20)) is not None and not message.error():
                    received.add(message.value())
                wrong |= (received & forbidden) | {value for value in required - received if value.startswith(topic.encode())}
        return bool(wrong), f"{len(required)} required and {len(forbidden)} aborted records, {cluster.count_jobs('KeyCompaction')} compactions, {wrong=}"


run_scenario(run_test)
