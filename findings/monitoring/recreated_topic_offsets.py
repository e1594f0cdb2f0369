#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A topic is re-created while a transaction has a pending offset in it. Compares OffsetFetch and the console with the expected offset.
# With --control, each transaction ends before the deletion. If PREVIOUS_LAUNCHER is set, that release stores the offsets, without topic ids.
import json
import os
import struct
import sys
import time
import urllib.request
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from support import IS_CONTROL, BrokerConnection, Cluster, TopicPartition, encode_string, run_scenario

# Each name is a topic, a group and a transactional id. An "early" transaction starts before the restart or upgrade.
NAMES = ["abort", "commit", "new-offset-commit", "new-offset-abort", "early-abort", "early-commit", "early-only-pending-commit"]


def run_test():
    cluster = Cluster({"memory.bytes": "2GiB"})
    launcher, cluster.launcher = cluster.launcher, os.environ.get("PREVIOUS_LAUNCHER") or cluster.launcher
    producers, consumers, mismatches = {}, {}, []

    def fetch_path(path):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{cluster.port + 6}{path}").read().decode()

    def fetch_offset(name):
        return max(-1, consumers[name].committed([TopicPartition(name, 0)], 30)[0].offset)

    def send_offset(name, offset):
        if name not in producers:
            producers[name] = cluster.create_producer({"transactional.id": name, "transaction.timeout.ms": 300_000})
            producers[name].init_transactions(30)
            producers[name].begin_transaction()
        producers[name].send_offsets_to_transaction([TopicPartition(name, 0, offset)], consumers[name].consumer_group_metadata(), 30)

    def end_transactions():
        for name, producer in producers.items():
            (producer.commit_transaction if name.endswith("commit") else producer.abort_transaction)(30)

    def restart_cluster():
        cluster.run_command("down").check_returncode()
        cluster.launcher = launcher
        cluster.run_command(*cluster.up_arguments, timeout_seconds=150).check_returncode()

    def check_offsets(phase):
        time.sleep(3)
        lags = {group["name"]: group.get("lag") for group in json.loads(fetch_path("/api/offsets"))["groups"]}
        for name in NAMES:
            expected = (7, 93) if name == "new-offset-commit" and not IS_CONTROL else (-1, None)
            actual = fetch_offset(name), lags.get(name)
            print(f"{phase}: {name}: (OffsetFetch, console lag) {actual=} {expected=}", flush=True)
            if actual != expected:
                mismatches.append((phase, name))
        print(fetch_path("/metrics/lag"), flush=True)

    with cluster:
        for name in NAMES:
            cluster.create_topic(name)
            consumers[name] = cluster.create_consumer({"group.id": name})
            assert fetch_offset(name) < 0
            if "only-pending" in name:
                pass
            elif cluster.launcher == launcher:
                consumers[name].commit(offsets=[TopicPartition(name, 0, 1000)], asynchronous=False)
            else:
                BrokerConnection(cluster.bootstrap).call_api(8, 2, encode_string(name) + struct.pack(">ihqi", -1, 0, 86_400_000, 1)
                                                             + encode_string(name) + struct.pack(">iiqh", 1, 0, 1000, 0))
            if name.startswith("early"):
                send_offset(name, 1001)
        if cluster.launcher != launcher:
            restart_cluster()
        for name in NAMES:
            if not name.startswith("early"):
                send_offset(name, 1001)
        if IS_CONTROL:
            end_transactions()
        time.sleep(1)
        writer = cluster.create_producer()
        for name in NAMES:
            cluster.admin.delete_topics([name], operation_timeout=30)[name].result()
            cluster.create_topic(name)
            for _ in range(100):
                writer.produce(name, b"value")
        assert writer.flush(30) == 0
        time.sleep(1)
        if not IS_CONTROL:
            send_offset("new-offset-commit", 7)
            send_offset("new-offset-abort", 7)
            end_transactions()
        check_offsets("before restart")
        restart_cluster()
        check_offsets("after restart")
        return bool(mismatches), f"{mismatches=}"


run_scenario(run_test)
