#!/usr/bin/env python3
"""A timed-out DeleteRecords that is queued behind its first attempt deletes records that were written after both timeouts.

All broker settings are defaults. broker-0 cannot reach the controller for about 5 s, and is not fenced. --control omits the retry.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "record"))
from confluent_kafka import OFFSET_END, Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, run_reproduction


def reproduce_late_deletion(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    admin, producer = AdminClient(config), Producer({**config, "enable.idempotence": True})
    admin.create_topics([NewTopic("events", 1, replica_assignment=[[0]])])["events"].result()

    def send_records(record_count):
        errors = []
        for _ in range(record_count):
            producer.produce("events", "value", on_delivery=lambda error, _: errors.append(error))
        assert producer.flush(30) == 0 and not any(errors), f"errors={errors}"

    send_records(10)
    end_cut = cluster.filter_packets(["broker-0"], cluster.controllers, True)
    for _ in range(1 if control else 2):
        [future] = admin.delete_records([TopicPartition("events", 0, OFFSET_END)], request_timeout=2).values()
        assert "TIMED_OUT" in str(future.exception()), f"DeleteRecords did not time out: error={future.exception()}"
    time.sleep(2 if control else 0)
    send_records(100)
    end_cut()
    time.sleep(10)
    start_offset, end_offset = Consumer({**config, "group.id": "readers"}).get_watermark_offsets(TopicPartition("events", 0), 30)
    return start_offset > 10, f"10 records preceded the last timeout; start_offset={start_offset}, end_offset={end_offset}"


run_reproduction(reproduce_late_deletion)
