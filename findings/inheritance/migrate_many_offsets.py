#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# GROUP_COUNT groups commit 1,000 offsets each with a retention time on $OLD_LAUNCHER, and two have a pending offset at `finish-upgrade`.
# Their broker drains while it adds the topic ids. No commit may take over 5 s, and no offset may change. The topic is then re-created
# while the coordinator is paused, and must inherit no offset. With --control, the coordinator is not paused.
import os
import signal
import struct
import time

from releases import DAY_MS, NEW_LAUNCHER, MixedCluster, commit_offsets
from support import IS_CONTROL, BrokerConnection, TopicPartition, encode_string, print_event, run_scenario, wait_until

GROUPS = [f"reader-{index}" for index in range(int(os.environ.get("GROUP_COUNT", 700)))]
PARTITION_COUNT = 1000
TOPIC_ALREADY_EXISTS = 36


def measure_commits(cluster, duration_seconds):
    """Returns the longest time until a commit was acknowledged, in seconds."""
    def send_commit(broker, group):
        try:
            return commit_offsets(BrokerConnection(cluster.nodes[broker]["address"]), group, "other", [0], 1, -1) == {0}
        except OSError:
            return False

    durations_seconds, deadline = [], time.monotonic() + duration_seconds
    while (start_time := time.monotonic()) < deadline:
        group = f"probe-{len(durations_seconds) % 50}"
        wait_until(lambda: any(send_commit(broker, group) for broker in cluster.list_brokers()), 60, "a commit", 0.05)
        durations_seconds.append(time.monotonic() - start_time)
        time.sleep(0.05)
    return round(max(durations_seconds), 2)


def run_test():
    with MixedCluster({"memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster:
        def fetch_offsets():
            return {(group, partition): cluster.fetch_offset(group, "events", partition) for group in GROUPS for partition in (0, PARTITION_COUNT - 1)}

        first, second = cluster.list_brokers()
        cluster.create_topic("events", PARTITION_COUNT)
        # Commits with a topic id go to this topic, because the load would detect the deletion of "events" by any such offset.
        cluster.create_topic("other")
        assert cluster.create_consumer().committed([TopicPartition("events", 0)], 30)[0].offset < 0
        cluster.launcher = NEW_LAUNCHER
        for role in ("controller", "volume-service", "object-service"):
            cluster.run_command("restart", role, "--all").check_returncode()
        cluster.restart_broker(second, NEW_LAUNCHER, signal.SIGTERM)
        connection = BrokerConnection(cluster.nodes[first]["address"])
        for index, group in enumerate(GROUPS):
            assert commit_offsets(connection, group, "events", range(PARTITION_COUNT), index, DAY_MS) == {0}
        assert commit_offsets(connection, GROUPS[0], "other", [0], 1, DAY_MS) == {0}
        expected_offsets = fetch_offsets()
        producers = [cluster.create_producer({"transactional.id": group, "transaction.timeout.ms": 300_000}) for group in GROUPS[:2]]
        for group, producer, topic in zip(GROUPS, producers, ("other", "events")):
            producer.init_transactions(30)
            producer.begin_transaction()
            metadata = cluster.create_consumer({"group.id": group}).consumer_group_metadata()
            producer.send_offsets_to_transaction([TopicPartition(topic, 0, 5000)], metadata, 30)
        cluster.restart_broker(first, NEW_LAUNCHER, signal.SIGTERM)
        cluster.run_command("finish-upgrade").check_returncode()
        commit_seconds = [measure_commits(cluster, 15)]
        cluster.processes[second].terminate()
        commit_seconds.append(measure_commits(cluster, 15 + len(GROUPS) / 12))
        producers[0].commit_transaction(60)
        producers[1].abort_transaction(60)
        cluster.restart_broker(second, NEW_LAUNCHER)
        time.sleep(8)
        wrong_count = len(fetch_offsets().items() - expected_offsets.items()) + (cluster.fetch_offset(GROUPS[0], "other") != 5000)
        print_event(summary := f"The longest waits were {commit_seconds=}, with {wrong_count=}")
        if wrong_count or max(commit_seconds) > 5:
            return True, summary
        if not IS_CONTROL:
            cluster.processes[first].send_signal(signal.SIGSTOP)
        connection = BrokerConnection(cluster.nodes[second]["address"])
        connection.call_api(20, 1, struct.pack(">i", 1) + encode_string("events") + struct.pack(">i", 600))
        creation = struct.pack(">i", 1) + encode_string("events") + struct.pack(">ihiii?", PARTITION_COUNT, 1, 0, 0, 20000, False)
        error_code, = wait_until(lambda: {struct.unpack_from(">h", connection.call_api(19, 2, creation), 16)[0]} - {TOPIC_ALREADY_EXISTS},
                                 20, "the deletion", 0.01)
        assert error_code == 0, f"CreateTopics has {error_code=}"
        if not IS_CONTROL:
            cluster.stop_broker(first)
        time.sleep(10)
        inherited_count = sum(offset != -1 for offset in fetch_offsets().values())
        return inherited_count > 0, f"The re-created topic has {inherited_count=} offsets; expected 0"


run_scenario(run_test)
