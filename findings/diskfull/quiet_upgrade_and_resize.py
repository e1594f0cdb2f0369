#!/usr/bin/env python3
"""Upgrades a bucket that OLD_LAUNCHER wrote, rolls back, upgrades again and resizes, while `status` is polled.

Requires every record that was not deleted, and no warning of a cut, a stalled upload, a shared mirror service, refused producers or a failing job.
--control writes with the current release.
"""
import collections
import os
import random
import sys
import threading

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

PARTITION_COUNT = 12
UNEXPECTED_PATTERN = "cannot reach|uploaded none|were refused|Consumers cannot read|volume service|MAINTENANCE|UPLOADS|CORRUPT|UNREADABLE|CLOCK"


def check_upgrade(cluster, is_control):
    new_launcher = cluster.launcher
    old_launcher = cluster.launcher = new_launcher if is_control else os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(2, 3, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 1000, "history.poll.interval.ms": 300,
                                 "history.erase.deadline.ms": 64_000, "history.index.page.extent.count": 4, "history.small.extent.bytes": 8192,
                                 "history.compression.enabled": "false", "controller.backup.interval.ms": 5000}, ["--volume-services", 2])
    topics = ["kept", "trimmed", "deleted", "live"]
    for topic in topics:
        cluster.create_topic(topic, PARTITION_COUNT)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})
    acknowledged, problem_counts, stopped = collections.defaultdict(dict), collections.Counter(), threading.Event()

    def record_delivery(error, message):
        if not error and message.offset() is not None:
            acknowledged[message.topic(), message.partition()][message.offset()] = message.value()

    def send_round(selected_topics):
        for topic in selected_topics:
            for partition in range(PARTITION_COUNT):
                producer.produce(topic, os.urandom(random.choice([100, 3000, 12_000])), partition=partition, on_delivery=record_delivery)
        producer.flush(60)

    def poll_status():
        while not stopped.wait(0.5):
            output = run_program([new_launcher, "status", "--json", "--dir", cluster.directory]).stdout
            problem_counts["polls"] += 1
            for problem in json.loads(output).get("problems", []) if output.startswith("{") else [output]:
                problem_counts[text := re.sub(r"\d+", "N", str(problem))[:200]] += 1
                if problem_counts[text] == 1:
                    log_line(problem)

    def send_load():
        while not stopped.wait(0.2):
            send_round(["live"])

    def restart_nodes(launcher, roles):
        cluster.launcher = launcher
        for role in roles:
            cluster.run_command("restart", role, "--all", logs=False, timeout_seconds=300).check_returncode()
            log_line("Restarted", role, "current" if launcher == new_launcher else "previous")

    for _ in range(120):
        send_round(topics)
        time.sleep(0.3)
    admin = cluster.create_admin()
    admin.delete_topics(["deleted"])["deleted"].result(30)
    for future in admin.delete_records([TopicPartition("trimmed", index, 9 * index + 1) for index in range(PARTITION_COUNT)]).values():
        future.result(30)
    time.sleep(10)
    threads = [threading.Thread(target=target, daemon=True) for target in (poll_status, send_load)]
    for thread in threads:
        thread.start()
    restart_nodes(new_launcher, ["broker"])
    time.sleep(20)
    restart_nodes(old_launcher, ["broker"])
    time.sleep(10)
    restart_nodes(new_launcher, ["controller", "broker", "volume-service", "object-service"])
    cluster.run_command("finish-upgrade").check_returncode()
    for broker_count in (4, 1, 2):
        cluster.run_command("scale", broker_count, timeout_seconds=200).check_returncode()
        time.sleep(25)
    stopped.set()
    for thread in threads:
        thread.join()
    cluster.run_command("down", logs=False)  # Empties the caches.
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    missing_count, deleted_values = 0, []
    for (topic, partition), records in acknowledged.items():
        start_offset = {"deleted": 1 << 62, "trimmed": 9 * partition + 1}.get(topic, 0)
        deleted_values += [value[:32] for offset, value in records.items() if offset < start_offset]
        if topic != "deleted":
            expected = {offset: value for offset, value in records.items() if offset >= start_offset}
            missing_count += count_missing(expected, cluster.read_partition(topic, partition)[0])
    content = b"".join(path.read_bytes() for path in (cluster.get_node_directory("object-service-0") / "data" / "objects").iterdir() if path.exists())
    unerased_count = sum(value in content for value in deleted_values)
    is_verified = cluster.run_command("history", "verify", "--read-data").returncode == 0
    log_line(json.dumps(problem_counts, indent=1))
    unexpected = [text for text in problem_counts if re.search(UNEXPECTED_PATTERN, text)]
    return (BUG if missing_count or unerased_count or unexpected or not is_verified else HOLDS), (
        f"missing {missing_count} of {sum(map(len, acknowledged.values()))} records, unerased {unerased_count} of {len(deleted_values)}, {unexpected=}")


run_reproduction(check_upgrade)
