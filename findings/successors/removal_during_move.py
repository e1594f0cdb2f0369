#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Static members are removed one at a time while their coordinator moves. No acknowledged removal may be undone. --control moves it afterwards.
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../assignors"))
from member_support import create_client, move_coordinator
from support import IS_CONTROL, Cluster, encode_string, run_scenario, wait_until

MEMBER_COUNT, GROUP_COUNT, UNKNOWN_MEMBER_ID, COORDINATOR_ERRORS = 60, 6, 25, (14, 15, 16)


def join_group(cluster, group, instance_id):
    """Returns (generation, leader_id, member_id), or None after an error."""
    client = create_client(cluster, 30)
    request = (encode_string(group) + struct.pack(">ii", 600_000, 300_000) + encode_string("") + encode_string(instance_id)
               + encode_string("test") + struct.pack(">i", 1) + encode_string("range") + struct.pack(">i", 0))
    reader = client.send_request(client.find_coordinator(group)[1], 11, 5, request)
    _, error_code, generation = reader.read_values("ihi")
    return None if error_code else (generation, *[reader.read_string() for _ in range(3)][1:])


def list_restored_members(cluster, group):
    client = create_client(cluster)

    def send_request(api_key, body):
        def attempt_request():
            reader = client.send_request(client.find_coordinator(group)[1], api_key, 3, encode_string(group) + body)
            error_code = reader.read_values("ih")[1]
            return error_code not in COORDINATOR_ERRORS and (error_code, reader)

        return wait_until(attempt_request, 20, f"a response to {api_key=}", 0.01)

    with ThreadPoolExecutor(MEMBER_COUNT) as executor:
        joins = list(executor.map(lambda index: wait_until(lambda: join_group(cluster, group, f"instance-{index}"), 40, "JoinGroup"), range(MEMBER_COUNT)))
        (generation, leader_id), = {join[:2] for join in joins}
        assert send_request(14, struct.pack(">i", generation) + encode_string(leader_id) + struct.pack(">hi", -1, 0))[0] == 0, "SyncGroup failed"
        move = None if IS_CONTROL else executor.submit(move_coordinator, cluster, group)
        for index in range(1, MEMBER_COUNT):
            error_code, reader = send_request(13, struct.pack(">i", 1) + encode_string("") + encode_string(f"instance-{index}"))
            reader.read_values("i"), reader.read_string(), reader.read_string()
            assert (error_code, reader.read_values("h")) == (0, 0), f"LeaveGroup failed for {index=}"
            time.sleep(0.005)
        move.result() if move else (time.sleep(0.5), move_coordinator(cluster, group))
    time.sleep(6)
    return [index for index in range(1, MEMBER_COUNT)
            if send_request(12, struct.pack(">i", generation) + encode_string(joins[index][2]) + encode_string(f"instance-{index}"))[0] != UNKNOWN_MEMBER_ID]


def run_test():
    with Cluster({"broker/memory.bytes": "1536MiB", "balancer.enabled": "false"}, broker_count=2) as cluster, ThreadPoolExecutor(3) as executor:
        restored_indexes = list(executor.map(lambda index: list_restored_members(cluster, f"group-{index}"), range(GROUP_COUNT)))
        return any(restored_indexes), f"Each group had one move and {MEMBER_COUNT - 1} acknowledged removals: {restored_indexes=}"


run_scenario(run_test)
