#!/bin/sh
''''exec "${PYTHON:-python3}" "$0" "$@" # '''
# Usage: SCRIPT LAUNCHER PORT DIRECTORY [--control]. Kills the coordinator of static librdkafka members for longer than their session timeout,
# between two of their polls. With --control, the session timeout exceeds the outage.
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from confluent_kafka import Consumer, libversion
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, run_reproduction, wait_until


def restart_coordinator(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, broker_count=1, controller_count=1).start_nodes()
    config, errors = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}, {}
    admin = AdminClient(config)
    admin.create_topics([NewTopic("events", 1, 1)])["events"].result()
    consumers = [Consumer({**config, "group.id": f"group-{index}", "group.instance.id": "only", "session.timeout.ms": 45000 if control else 10000})
                 for index in range(12)]

    def poll_consumers():
        """Returns whether each consumer has partitions or a fatal error."""
        for index, consumer in enumerate(consumers):
            if index not in errors and (message := consumer.poll(0)) is not None and "Fatal" in str(message.error()):
                errors[index] = message.error().str()
        return all(index in errors or consumer.assignment() for index, consumer in enumerate(consumers))

    for consumer in consumers:
        consumer.subscribe(["events"], on_revoke=lambda *_: None)
    wait_until(poll_consumers, 60, "the first assignments")
    wait_until(lambda: poll_consumers() and False, 1)
    cluster.kill_node("broker-0")
    time.sleep(10)
    cluster.start_nodes(["broker-0"])
    time.sleep(7)
    wait_until(lambda: poll_consumers() and False, 2)
    wait_until(lambda: poll_consumers() or errors, 60, "the assignments after the outage")
    return bool(errors), f"{len(errors)} of {len(consumers)} static members of librdkafka {libversion()[0]} ended: {set(errors.values()) or 'no error'}"


run_reproduction(restart_coordinator)
