#!/usr/bin/env python3
"""Fills controllers' disks under administrative load, with elections and restarts, and requires recovery within 90 s of each round.

SEED, CONTROLLER_COUNT, SNAPSHOT_INTERVAL and FAULT_SECONDS are optional. --control fills no disk.
"""
import itertools
import random
import threading

from disk_support import *
from confluent_kafka.admin import AlterConfigOpType, ConfigEntry


def check_rounds(cluster, is_control):
    generator, controller_count = random.Random(int(os.environ.get("SEED", 1))), int(os.environ.get("CONTROLLER_COUNT", 3))
    start_on_small_disks(cluster, controller_count, {"controller.snapshot.interval.entries": os.environ.get("SNAPSHOT_INTERVAL", 4096)})
    cluster.create_topic("events")
    created_topics, acknowledged, stopped = [], {}, threading.Event()

    def change_topics():
        admin = cluster.create_admin()
        for index in itertools.count():
            if stopped.wait(0.02):
                return
            try:
                if index % 10 == 0:
                    admin.create_topics([NewTopic(f"topic-{index}", 1, 1)], request_timeout=5)[f"topic-{index}"].result()
                    created_topics.append(f"topic-{index}")
                entry = ConfigEntry("leader.replication.throttled.replicas", ",".join(f"{index}:{replica}" for replica in range(400)),
                                    incremental_operation=AlterConfigOpType.SET)
                for future in admin.incremental_alter_configs([ConfigResource("topic", "events", incremental_configs=[entry])], request_timeout=5).values():
                    future.result()
            except KafkaException as error:
                log_line("A change failed:", str(error)[:150])

    def send_load():
        while not stopped.wait(0.5):
            acknowledged.update(cluster.send_records("events", [os.urandom(100) for _ in range(50)], timeout_seconds=20))

    threads = [threading.Thread(target=target, daemon=True) for target in (change_topics, send_load)]
    for thread in threads:
        thread.start()
    deadline, round_count, node_ids = time.monotonic() + int(os.environ.get("FAULT_SECONDS", 240)), 0, range(controller_count)
    while time.monotonic() < deadline:
        full_ids, free_bytes = generator.sample(node_ids, generator.randint(1, controller_count)), generator.choice([0, 0, 4096, 8192, 100_000])
        action, target_name = generator.choice(["none", "pause", "pause", "restart"]), f"controller-{generator.choice(node_ids)}"
        log_line(f"full_ids={full_ids}, free_bytes={free_bytes}, action={action}, target={target_name}")
        if action == "restart":
            cluster.stop_node(target_name)
            time.sleep(2)
        for node_id in () if is_control else full_ids:
            fill_disk(cluster, node_id, free_bytes)
        if action == "restart":
            cluster.run_command("up", "--detach", logs=False, timeout_seconds=8)
        elif action == "pause":
            for node_id in generator.sample(node_ids, controller_count):
                cluster.send_signal(f"controller-{node_id}", signal.SIGSTOP)
                time.sleep(1.5)
                cluster.send_signal(f"controller-{node_id}", signal.SIGCONT)
        time.sleep(generator.choice([1, 4, 10]))
        for node_id in full_ids:
            free_disk(cluster, node_id)
        if action == "restart" and not cluster.find_process_id(target_name):
            log_line("A new process exited on the full disk, which is documented.")
            cluster.run_command("up", "--detach")
        start_time, topic_count = time.monotonic(), len(created_topics)
        if not wait_until(lambda: len(created_topics) > topic_count and is_quorum_healthy(cluster), 90, 1):
            cluster.run_command("quorum", "status")
            run_program(["cp", "-rL", *[get_disk_directory(cluster, node_id).parent for node_id in node_ids], cluster.root_directory])
            return BUG, f"No recovery within 90 s; process_ids={[cluster.find_process_id(f'controller-{node_id}') for node_id in node_ids]}"
        round_count += 1
        log_line(f"Recovered after {time.monotonic() - start_time:.1f} s; topic_count={len(created_topics)}, thread_counts=",
                 [len(os.listdir(f"/proc/{cluster.find_process_id(f'controller-{node_id}')}/task")) for node_id in node_ids])
    stopped.set()
    for thread in threads:
        thread.join()
    missing_topics = set(created_topics) - set(cluster.create_admin().list_topics(timeout=30).topics)
    missing_count = count_missing(acknowledged, cluster.read_partition("events")[0])
    restart_count = sum(len(cluster.search_log(f"controller-{node_id}", "Restarted this controller")) for node_id in node_ids)
    return (BUG if missing_topics or missing_count else HOLDS), (
        f"round_count={round_count}, restart_count={restart_count}, missing_topics={missing_topics}, missing {missing_count} of {len(acknowledged)} records")


run_reproduction(check_rounds)
