#!/usr/bin/python3
"""A timed-out config change that is queued behind another request on its connection undoes two later successful ones.

All broker settings are defaults. broker-0 cannot reach the controller for about 5 s, and is not fenced. A librdkafka client
sets retention.ms=1000 with request_timeout=2, times out, retries once and times out again. The change is repeated through
broker-1, and then set back to 7 days. --control omits the retry and keeps the cut's duration.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("record", "control")]
from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from control_support import AdminConnection
from sandbox import Cluster, run_reproduction, wait_until

WEEK_MS = "604800000"


def reproduce_late_change(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
    admin, other_admin = AdminClient(config), AdminConnection(cluster.get_kafka_address("broker-1"))
    admin.create_topics([NewTopic("events", 1)])["events"].result()
    time.sleep(1)
    end_cut = cluster.filter_packets(["broker-0"], cluster.controllers, True)
    resource = ConfigResource("topic", "events", {"retention.ms": "1000"})
    error = admin.alter_configs([resource], request_timeout=2)[resource].exception()
    assert error, "The first request did not time out"
    print("The first request failed:", error)
    if control:
        time.sleep(2)
    else:
        error = admin.alter_configs([resource], request_timeout=2)[resource].exception()
        assert error, "The retry did not time out"
        print("The retry failed:", error)
    for value in ("1000", WEEK_MS):
        assert other_admin.alter_configs(["events"], "retention.ms", value)[0][0] == 0
    end_cut()
    time.sleep(8)
    retention_ms = other_admin.get_config("events", "retention.ms")
    producer, consumer = Producer({**config, "enable.idempotence": True}), Consumer({**config, "group.id": "readers"})
    for index in range(100):
        producer.produce("events", f"record-{index}")
    assert producer.flush(60) == 0
    start_offset = wait_until(lambda: consumer.get_watermark_offsets(TopicPartition("events", 0), 30)[0], 1 if retention_ms == WEEK_MS else 40)
    return retention_ms != WEEK_MS, f"retention.ms={retention_ms}, expected {WEEK_MS}; {start_offset} of 100 later records were deleted"


run_reproduction(reproduce_late_change)
