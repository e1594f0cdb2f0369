#!/usr/bin/python3
"""Checks the console API through 60 moves, a frozen broker, a drain and the loss of all brokers. It has no control."""
import collections
import json
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../guards"))
from support import *


def check_actions(create_cluster, is_control):
    with create_cluster(settings=MIN_MEMORY_SETTINGS) as cluster, KafkaConnection(cluster.port) as admin:
        token = re.search(r"token=(\S+)", cluster.run_command("console").stdout)[1]

        def call_api(path, body=None):
            request = urllib.request.Request(f"http://127.0.0.1:{cluster.port + 6}/api/{path}", body and json.dumps(body).encode(),
                                             {"Authorization": f"Bearer {token}", "Content-Type": "application/json"})
            return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20))

        def print_figures(sample_count):
            for _ in range(sample_count):
                overview, offsets = call_api("overview"), call_api("offsets")
                print(overview["hasCurrentSample"], overview.get("costUsdPerHour"),
                      [(row["state"], row.get("bytesInPerSecond"), row.get("unuploadedBytes")) for row in overview["brokers"]],
                      offsets["hasAllGroups"], collections.Counter(group.get("lag") for group in offsets["groups"]))
                group_counts.add(len(offsets["groups"]))
                time.sleep(1.1)

        group_counts, descriptions = set(), collections.Counter()
        assert not admin.create_topics(["events"], 6)
        assert wait_until(lambda: can_produce(cluster, "events"), 10)
        ports = find_coordinator_ports(admin)
        time.sleep(1)
        for group in map(str, range(30)):
            with KafkaConnection(ports[get_coordinator_partition(group)]) as connection:
                connection.call_api(8, 2, encode_string(group) + struct.pack(">ihqi", -1, 0, -1, 1) + encode_string("events") + struct.pack(">iiqh", 1, 0, 0, 0))
        for index in range(60):
            call_api("move", {"topic": "events", "partition": 0, "brokerId": index % 3})
            deadline = time.monotonic() + 10
            while time.monotonic() < deadline:
                status = call_api(f"move-status?topic=events&partition=0&broker={index % 3}")
                descriptions[re.sub(r"\d", "N", status["description"])] += 1
                if status["isComplete"]:
                    break
        print(descriptions)
        print_figures(3)
        process_id = cluster.find_process_id("broker-1")
        os.kill(process_id, signal.SIGSTOP)
        try:
            print_figures(3)
        finally:
            os.kill(process_id, signal.SIGCONT)
        print_figures(4)
        call_api("drain", {"brokerId": 2})
        for _ in range(8):
            print(call_api("drain-status?broker=2&initialDrainCount=0"))
            time.sleep(0.4)
        for broker_id in range(3):
            if process_id := cluster.find_process_id(f"broker-{broker_id}"):
                os.kill(process_id, signal.SIGKILL)
        time.sleep(2)
        print_figures(3)
        errors = [text for text in descriptions if "cancelled" in text or "blocked" in text]
        return (BUG_SHOWS if errors or group_counts != {30} else PROMISE_HOLDS), f"{errors=} {group_counts=}"


run_scenario(check_actions)
