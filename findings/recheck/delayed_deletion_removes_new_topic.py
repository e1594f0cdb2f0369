#!/usr/bin/python3
"""A timed-out DeleteTopics deletes a topic of that name that was created after the timeout.

All broker settings are defaults. broker-0 cannot reach the controller for about 3 s, and is not fenced. A librdkafka client's
deletion of a topic that does not exist yet times out. The topic is then created through broker-1. --control omits the deletion.
"""
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path[:0] = [str(Path(__file__).resolve().parent.parent / name) for name in ("record", "control")]
from confluent_kafka.admin import AdminClient
from control_support import AdminConnection
from sandbox import Cluster, run_reproduction


def reproduce_late_deletion(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    admin = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    other_admin = AdminConnection(cluster.get_kafka_address("broker-1"))
    admin.list_topics(timeout=30)
    end_cut = cluster.filter_packets(["broker-0"], cluster.controllers, True)
    if control:
        time.sleep(2)
    else:
        error = admin.delete_topics(["events"], request_timeout=2, operation_timeout=30)["events"].exception()
        assert "TIMED_OUT" in str(error), f"The deletion did not time out: error={error}"
    assert other_admin.create_topics(["events"])[0][0] == 0
    end_cut()
    time.sleep(12)
    exists = other_admin.get_config("events", "retention.ms") is not None
    return not exists, f"the topic that was created after the timeout has exists={exists}"


run_reproduction(reproduce_late_deletion)
