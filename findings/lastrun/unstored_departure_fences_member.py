#!/bin/sh
''''exec "${PYTHON:-python3}" "$0" "$@" # '''
# Usage: SCRIPT LAUNCHER PORT DIRECTORY [--control]. Restarts static members in a rebalance while their coordinator has a fault.
# FAULT is "volume" (a cut from the volume services for 8 s), "kill" or "drain". With --control, the fault follows the rebalance.
import os
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../record"))
from confluent_kafka import Consumer, ConsumerGroupState
from confluent_kafka.admin import AdminClient, NewTopic
from sandbox import Cluster, run_reproduction, wait_until

FAULT, GROUP_IDS = os.environ.get("FAULT", "volume"), [f"group-{index}" for index in range(int(os.environ.get("GROUP_COUNT", 24)))]


def restart_members(launcher, port, directory, control):
    cluster = Cluster(launcher, port, directory, broker_count=2, controller_count=1).start_nodes()
    admin, consumers, errors = AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), {}, {}
    admin.create_topics([NewTopic("events", 4)])["events"].result()

    def create_consumer(group_id, instance_id):
        consumer = consumers[group_id, instance_id] = Consumer(
            {"bootstrap.servers": cluster.bootstrap, "group.id": group_id, "group.instance.id": instance_id, "log_level": 0})
        return consumer

    def poll_consumers():
        """Returns whether each consumer has partitions or a fatal error."""
        for key, consumer in consumers.items():
            if key not in errors and (message := consumer.poll(0)) is not None and "Fatal" in str(message.error()):
                errors[key] = message.error().str()
        return all(key in errors or consumer.assignment() for key, consumer in consumers.items())

    def describe_groups(group_ids):
        return [future.result() for future in admin.describe_consumer_groups(group_ids).values()]

    for group_id in GROUP_IDS:
        create_consumer(group_id, "restarted").subscribe(["events"])
    wait_until(poll_consumers, 60, "the first assignments")
    group_ids = [group.group_id for group in describe_groups(GROUP_IDS) if group.coordinator.id == 0]
    for group_id in GROUP_IDS:
        consumers.pop((group_id, "restarted")).close()
    for group_id in group_ids:
        create_consumer(group_id, "added").subscribe(["events"])
        create_consumer(group_id, "restarted").list_topics("events", 10)
    wait_until(lambda: all(group.state == ConsumerGroupState.PREPARING_REBALANCING for group in describe_groups(group_ids)), 20, "the rebalances")
    time.sleep(2)

    def inject_fault():
        if FAULT == "volume":
            return cluster.filter_packets(["broker-0"], cluster.volume_services, True)
        cluster.kill_node("broker-0") if FAULT == "kill" else cluster.processes["broker-0"].terminate()
        return lambda: None

    for index, group_id in enumerate(group_ids):
        if not control and index == (len(group_ids) // 2 if FAULT == "kill" else 0):
            end_fault = inject_fault()
        consumers[group_id, "restarted"].subscribe(["events"])
        time.sleep(0.001 if FAULT == "kill" else 0.006)
    if control:
        wait_until(poll_consumers, 60, "the assignments before the fault")
        end_fault = inject_fault()
    time.sleep(8)
    end_fault()
    wait_until(lambda: poll_consumers() and False, 8)
    wait_until(lambda: poll_consumers() or errors, 70, "the assignments after the fault")
    return bool(errors), f"{len(errors)} of {len(group_ids)} restarted members ended after FAULT={FAULT}: {set(errors.values()) or 'no error'}"


run_reproduction(restart_members)
