#!/usr/bin/env python3
"""A follower needs a snapshot that exceeds its free space, while leaders pause or are killed and the other disks fill.

Every acknowledged topic and the last acknowledged config must survive, also once the leader's disk is emptied. SEED and FAULT_SECONDS are optional.
--control fills no disk.
"""
import itertools
import os
import random
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "diskfull"))
from disk_support import *
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry

CONFIG_KEY = "leader.replication.throttled.replicas"


def check_snapshots(cluster, is_control):
    generator = random.Random(int(os.environ.get("SEED", 1)))
    start_on_small_disks(cluster, 3, {"controller.snapshot.interval.entries": 64})
    create_value = lambda index: ",".join(f"{index}:{replica}" for replica in range(400))
    setup_admin = cluster.create_admin()
    for start_index in range(0, 800, 100):
        topics = [NewTopic(f"large-{index}", 1, 1, config={CONFIG_KEY: create_value(10000 + index)}) for index in range(start_index, start_index + 100)]
        for future in setup_admin.create_topics(topics, request_timeout=60).values():
            future.result()
    created_topics, acknowledged_indexes, stopped = [], [], threading.Event()

    def change_topics():
        admin = cluster.create_admin()
        for index in itertools.count():
            if stopped.is_set():
                return
            try:
                if index % 20 == 0:
                    admin.create_topics([NewTopic(f"topic-{index}", 1, 1)], request_timeout=5)[f"topic-{index}"].result()
                    created_topics.append(f"topic-{index}")
                entry = ConfigEntry(CONFIG_KEY, create_value(index), incremental_operation=AlterConfigOpType.SET)
                resources = [ConfigResource("topic", f"large-{topic_index}", incremental_configs=[entry]) for topic_index in range(20)]
                for future in admin.incremental_alter_configs(resources, request_timeout=5).values():
                    future.result()
                acknowledged_indexes.append(index)
            except KafkaException:
                time.sleep(0.1)

    def find_leader_id():
        return int(wait_until(lambda: re.search(r"Controller (\d) .*: leader", cluster.run_command("quorum", "status", logs=False).stdout), 60)[1])

    def list_transfers(node_id):
        return [path.name for path in get_disk_directory(cluster, node_id).glob("data/**/tmp/*")]

    thread = threading.Thread(target=change_topics, daemon=True)
    thread.start()
    deadline, round_count = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 200)), 0
    while time.monotonic() < deadline:
        leader_id = find_leader_id()
        follower_id, other_id = generator.sample([node_id for node_id in range(3) if node_id != leader_id], 2)
        cluster.send_signal(f"controller-{follower_id}", signal.SIGSTOP)
        change_count = len(acknowledged_indexes)
        wait_until(lambda: len(acknowledged_indexes) > change_count + 300, 30)
        free_bytes, action = generator.choice([0, 500_000, 2_500_000]), ["kill", "pause", "fill", "none"][round_count % 4]
        if not is_control:
            fill_disk(cluster, follower_id, free_bytes)
        cluster.send_signal(f"controller-{follower_id}", signal.SIGCONT)
        time.sleep(3)
        log_line(f"{leader_id=} {follower_id=} {free_bytes=} {action=} transfers={list_transfers(follower_id)} change_count={len(acknowledged_indexes)}")
        if action == "kill":
            cluster.stop_node(f"controller-{leader_id}")
        elif action != "none":
            for node_id in (leader_id, other_id) if action == "fill" and not is_control else ():
                fill_disk(cluster, node_id)
            cluster.send_signal(f"controller-{leader_id}", signal.SIGSTOP)
        time.sleep(4)
        cluster.send_signal(f"controller-{leader_id}", signal.SIGCONT)
        time.sleep(generator.choice([0, 2]))
        for node_id in generator.sample(range(3), 3):
            free_disk(cluster, node_id)
            time.sleep(generator.choice([0, 1]))
        if action == "kill":
            cluster.run_command("up", "--detach", logs=False)
        start_time, topic_count = time.monotonic(), len(created_topics)
        if not wait_until(lambda: len(created_topics) > topic_count and is_quorum_healthy(cluster), 90, 1):
            cluster.run_command("quorum", "status")
            return BUG, "No recovery within 90 s"
        round_count += 1
        log_line(f"Recovered after {time.monotonic() - start_time:.1f} s")
    stopped.set()
    thread.join()
    # The last follower's state must suffice: the other two copy it.
    wait_until(lambda: is_quorum_healthy(cluster), 30)
    cluster.run_command("down", logs=False)
    for node_id in (leader_id, other_id):
        for path in (get_disk_directory(cluster, node_id) / "data").iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    cluster.run_command("up", "--detach")
    missing_topics = set(created_topics) - set(cluster.create_admin().list_topics(timeout=30).topics)
    stored_index = int(cluster.get_topic_config("large-0", CONFIG_KEY).split(":")[0])
    return (BUG if missing_topics or stored_index < acknowledged_indexes[-1] else HOLDS), (
        f"{round_count=} topic_count={len(created_topics)} {missing_topics=} {stored_index=} acknowledged_index={acknowledged_indexes[-1]}")


run_reproduction(check_snapshots)
