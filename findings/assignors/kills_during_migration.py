#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Groups commit with and without a retention time on $OLD_LAUNCHER, also for a deleted topic. All nodes stop and start with the new release,
# which is killed twice while it adds the topic ids. Meanwhile offsets are committed and groups deleted. --control omits the kills.
import random
import signal
import struct
import time

from member_support import create_client
from releases import DAY_MS, NEW_LAUNCHER, MixedCluster, commit_offsets
from support import IS_CONTROL, BrokerConnection, encode_string, print_event, run_scenario, wait_until

GROUPS = [f"reader-{index}" for index in range(600)]
PARTITION_COUNT = 500


def run_test():
    with MixedCluster(broker_count=2, controller_count=3) as cluster:
        client, generator, expected_offsets = create_client(cluster), random.Random(1), {group: {} for group in GROUPS}

        def retry_call(operation):
            def attempt_call():
                try:
                    return operation()
                except OSError:
                    return None
            return wait_until(attempt_call, 60, "a response", 0.1)

        def store_offsets(group, topic, partitions):
            offset, retention_ms = generator.randrange(1 << 30), generator.choice([-1, DAY_MS, 30 * DAY_MS, 30 * DAY_MS])
            retry_call(lambda: commit_offsets(BrokerConnection(client.find_coordinator(group)[1]), group, topic, partitions, offset, retention_ms) == {0})
            if topic == "events":
                expected_offsets[group].update({(topic, partition): offset for partition in partitions})

        def fetch_offsets(group):
            reader, offsets = client.send_request(client.find_coordinator(group)[1], 9, 2, encode_string(group) + struct.pack(">i", -1)), {}
            for _ in range(reader.read_values("i")):
                topic = reader.read_string()
                for _ in range(reader.read_values("i")):
                    (partition, offset), _, _ = reader.read_values("iq"), reader.read_string(), reader.read_values("h")
                    offsets[topic, partition] = offset
            return [offsets] if reader.read_values("h") == 0 else None

        cluster.create_topic("events", PARTITION_COUNT)
        cluster.create_topic("deleted")
        for group in GROUPS:
            store_offsets(group, "events", range(PARTITION_COUNT))
            store_offsets(group, "deleted", [0])
        assert client.delete_topic("deleted") == 0
        cluster.run_command("down").check_returncode()
        cluster.launcher = NEW_LAUNCHER
        for start_index in range(3):
            cluster.run_command("up", "--detach", timeout_seconds=150)
            print_event(cluster.run_command("finish-upgrade").stdout.strip())
            deadline = time.monotonic() + (25 if start_index == 2 else 5)
            while time.monotonic() < deadline:
                store_offsets(generator.choice(GROUPS), "events", generator.sample(range(PARTITION_COUNT), 20))
                if generator.random() < 0.02:
                    group = generator.choice(GROUPS)
                    request = struct.pack(">i", 1) + encode_string(group)
                    retry_call(lambda: client.send_request(client.find_coordinator(group)[1], 42, 1, request).data[-1] in (0, 69))
                    expected_offsets[group].clear()
            if start_index < 2 and not IS_CONTROL:
                for name in cluster.nodes:
                    cluster.send_signal(name, signal.SIGKILL)
                time.sleep(2)
        wrong_groups = [group for group in GROUPS if retry_call(lambda: fetch_offsets(group))[0] != expected_offsets[group]]
        return bool(wrong_groups), f"offset_count={sum(map(len, expected_offsets.values()))}, {wrong_groups=}"


run_scenario(run_test)
