#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Three groups commit with a retention time on $OLD_LAUNCHER. Two have a pending offset while the upgraded broker loads them; one of those
# transactions commits and one aborts. The topic is later re-created while the coordinator is paused, and must inherit no offset.
# With --control, the transactions end before the upgrade.
import signal
import struct
import time

from releases import DAY_MS, NEW_LAUNCHER, MixedCluster, commit_offsets
from support import IS_CONTROL, BrokerConnection, TopicPartition, encode_string, run_scenario, wait_until

GROUPS = ("plain", "committed", "aborted")
TOPIC_ALREADY_EXISTS = 36


def run_test():
    with MixedCluster({"memory.bytes": "2GiB", "balancer.enabled": "false"}, broker_count=2) as cluster:
        first, second = cluster.list_brokers()
        cluster.create_topic("events")
        assert cluster.create_consumer().committed([TopicPartition("events", 0)], 30)[0].offset < 0
        cluster.restart_broker(second, NEW_LAUNCHER, signal.SIGTERM)
        producers = {}
        for group in GROUPS:
            assert commit_offsets(BrokerConnection(cluster.nodes[first]["address"]), group, "events", [0], 1000, DAY_MS) == {0}
            if group != "plain":
                producers[group] = producer = cluster.create_producer({"transactional.id": group, "transaction.timeout.ms": 300_000})
                producer.init_transactions(30)
                producer.begin_transaction()
                metadata = cluster.create_consumer({"group.id": group}).consumer_group_metadata()
                producer.send_offsets_to_transaction([TopicPartition("events", 0, 1001)], metadata, 30)

        def end_transactions():
            producers["committed"].commit_transaction(60)
            producers["aborted"].abort_transaction(60)

        if IS_CONTROL:
            end_transactions()
        time.sleep(4)
        cluster.restart_broker(first, NEW_LAUNCHER, signal.SIGTERM)
        if not IS_CONTROL:
            end_transactions()
        time.sleep(15)
        offsets = {group: cluster.fetch_offset(group, "events") for group in GROUPS}
        if offsets != {"plain": 1000, "committed": 1001, "aborted": 1000}:
            return True, f"After the upgrade, the groups have {offsets=}"
        cluster.processes[second].send_signal(signal.SIGSTOP)
        connection = BrokerConnection(cluster.nodes[first]["address"])
        connection.call_api(20, 1, struct.pack(">i", 1) + encode_string("events") + struct.pack(">i", 600))
        creation = struct.pack(">i", 1) + encode_string("events") + struct.pack(">ihiii?", 1, 1, 0, 0, 20000, False)
        error_code, = wait_until(lambda: {struct.unpack_from(">h", connection.call_api(19, 2, creation), 16)[0]} - {TOPIC_ALREADY_EXISTS},
                                 20, "the deletion", 0.01)
        assert error_code == 0, f"CreateTopics has {error_code=}"
        cluster.stop_broker(second)
        time.sleep(5)
        offsets = {group: cluster.fetch_offset(group, "events") for group in GROUPS}
        return set(offsets.values()) != {-1}, f"The re-created topic has the committed {offsets=}; expected -1 for each"


run_scenario(run_test)
