#!/usr/bin/python3
"""CreateTopics and AlterConfigs get NOT_CONTROLLER although neither their topics nor the topic defaults change.

broker-0 cannot reach the controller for about 6 s while both requests wait. Meanwhile broker-2, which was paused and fenced,
resumes and registers again with the same settings. With --control, it stays paused.
"""
import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from confluent_kafka.admin import AdminClient, ConfigResource, NewTopic
from sandbox import Cluster, run_reproduction


def reproduce_refusal(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, controller_count=1).start_nodes()
    admins = [AdminClient({"bootstrap.servers": cluster.get_kafka_address("broker-0"), "log_level": 0}) for _ in range(2)]
    admins[0].create_topics([NewTopic("events", 1)])["events"].result()
    cluster.send_signal("broker-2", signal.SIGSTOP)
    time.sleep(6)
    end_cut = cluster.filter_packets(["broker-0"], cluster.controllers, True)
    resource = ConfigResource("topic", "events", {"retention.ms": "86400000"})
    futures = [admins[0].create_topics([NewTopic("orders", 1)], operation_timeout=30)["orders"], admins[1].alter_configs([resource])[resource]]
    time.sleep(1)
    assert not any(future.done() for future in futures), "A request did not wait at broker-0"
    if not control:
        cluster.send_signal("broker-2", signal.SIGCONT)
    time.sleep(4)
    end_cut()
    errors = [str(future.exception()) for future in futures if future.exception()]
    assert all("The resource changed" in error for error in errors), errors
    return bool(errors), f"errors={errors}"


run_reproduction(reproduce_refusal)
