"""Measures another group's commits and a producer's sends while MEMBER_COUNT static members, each of 1,500 topic names, restart or leave."""
import os
import struct
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from member_support import PROTOCOL, create_client
from support import IS_CONTROL, Cluster, encode_string, print_event, send_record, wait_until

MEMBER_COUNT = int(os.environ.get("MEMBER_COUNT", 300))
TOPICS = [f"vehicle-telemetry-events-{index:04}" for index in range(1500)]
SUBSCRIPTION = struct.pack(">hi", 0, len(TOPICS)) + b"".join(map(encode_string, TOPICS)) + struct.pack(">i", -1)
UNKNOWN_MEMBER_ID, MEMBER_ID_REQUIRED = 25, 79
get_partition = PROTOCOL["get_coordinator_partition"]
OTHER_GROUP = next(group for index in range(1000) if get_partition(group := f"other-{index}") == get_partition("large"))


def run_test(is_leaving):
    with Cluster() as cluster, ThreadPoolExecutor(MEMBER_COUNT + 4) as executor:
        error_counts = Counter()

        def encode_instance_id(index):
            return struct.pack(">h", -1) if is_leaving and IS_CONTROL else encode_string(f"instance-{index}")

        def join_group(index, member_id=""):
            """Repeats JoinGroup and SyncGroup as a consumer does. Returns the member id, or None at the deadline."""
            client = create_client(cluster, 90)
            instance_id = encode_instance_id(index)
            while time.monotonic() < deadline:
                try:
                    reader = client.send_request(address, 11, 5, encode_string("large") + struct.pack(">ii", 45_000, 300_000) + encode_string(member_id)
                                                 + instance_id + encode_string("consumer") + struct.pack(">i", 1) + encode_string("range")
                                                 + struct.pack(">i", len(SUBSCRIPTION)) + SUBSCRIPTION)
                    _, error_code, generation = reader.read_values("ihi")
                    if error_code in (0, MEMBER_ID_REQUIRED):
                        member_id = [reader.read_string() for _ in range(3)][2]
                    if error_code == 0:
                        request = encode_string("large") + struct.pack(">i", generation) + encode_string(member_id) + instance_id + bytes(4)
                        error_code = client.send_request(address, 14, 3, request).read_values("ih")[1]
                except OSError:
                    error_code = "disconnected"
                if error_code == 0:
                    return member_id
                error_counts[error_code] += 1
                member_id = "" if error_code == UNKNOWN_MEMBER_ID else member_id
                time.sleep(1)
            return None

        def leave_group(index, member_id):
            request = encode_string("large") + struct.pack(">i", 1) + encode_string(member_id) + encode_instance_id(index)
            try:
                error_counts[create_client(cluster, 90).send_request(address, 13, 3, request).read_values("ih")[1]] += 1
            except OSError:
                error_counts["disconnected"] += 1
            return True

        def measure_longest_call(operation):
            longest_seconds = 0
            while not longest_seconds or not all(future.done() for future in requests):
                call_time = time.monotonic()
                try:
                    wait_until(operation, 60, None, 0.1)
                except (OSError, RuntimeError) as error:
                    print_event(repr(error))
                longest_seconds = max(longest_seconds, time.monotonic() - call_time)
                time.sleep(0.02)
            return round(longest_seconds, 2)

        cluster.create_topic("events")
        bystander, producer = create_client(cluster, 60), cluster.create_producer()
        address = bystander.find_coordinator("large")[1]
        wait_until(lambda: bystander.commit_offset(OTHER_GROUP, "events", 1) == 0, 30, "the first commit")
        send_record(producer, "events", None, b"value")
        deadline = time.monotonic() + 60
        member_ids = list(executor.map(join_group, range(MEMBER_COUNT)))
        assert all(member_ids), f"The first rebalance failed: {error_counts=}"
        print_event(f"The group is stable: {error_counts=}")
        start_time = time.monotonic()
        deadline = start_time + 90
        error_counts.clear()
        if is_leaving:
            requests = [executor.submit(leave_group, index, member_id) for index, member_id in enumerate(member_ids)]
        else:
            requests = [executor.submit(join_group, MEMBER_COUNT)]
            time.sleep(1)
            requests += [executor.submit(join_group, index, member_id if IS_CONTROL else "") for index, member_id in enumerate(member_ids)]
        commit_seconds, send_seconds = executor.map(measure_longest_call, (
            lambda: bystander.commit_offset(OTHER_GROUP, "events", 1) == 0, lambda: send_record(producer, "events", None, b"value")))
        elapsed_seconds, completed_count = round(time.monotonic() - start_time, 1), sum(bool(future.result()) for future in requests)
        is_running = bool(cluster.find_process_id(cluster.list_brokers()[0]))
        return (max(commit_seconds, send_seconds) > 5 or completed_count < len(requests) or not is_running,
                f"{commit_seconds=}, {send_seconds=}, {elapsed_seconds=}, {completed_count=}, broker {is_running=}, {error_counts=}")
