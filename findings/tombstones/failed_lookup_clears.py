#!/usr/bin/env python3
"""`status` must report a timestamp lookup that fails at a corrupt extent, and stop after each remedy. --control damages nothing."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

REMEDIES = ("restore", "delete-extent", "delete-all", "delete-topic")


def check_remedies(cluster, is_control):
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 1500})
    objects_directory, paths, violations = cluster.get_node_directory("object-service-0") / "data" / "objects", {}, []
    for topic in REMEDIES:
        cluster.create_topic(topic)
        for _ in range(2):
            value = os.urandom(600_000)
            cluster.send_records(topic, [value])
            paths.setdefault(topic, wait_until(lambda: [path for path in objects_directory.iterdir() if value in path.read_bytes()], 30)[0])
    cluster.run_command("down", logs=False)
    contents = {topic: path.read_bytes() for topic, path in paths.items()}
    for topic, content in () if is_control else contents.items():
        paths[topic].write_bytes(content[:1000] + bytes([content[1000] ^ 255]) + content[1001:])
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    admin = cluster.create_admin()

    def is_reported():
        return "HISTORY_UNREADABLE" in json.dumps(cluster.get_status())

    for topic in REMEDIES:
        consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "reader", "log_level": 0})
        try:
            consumer.offsets_for_times([TopicPartition(topic, 0, 1)], 3)
        except KafkaException as error:
            log_line("The lookup failed:", error)
        consumer.close()
        time.sleep(6)
        reported = is_reported()
        if topic == "restore":
            with open(paths[topic], "r+b") as file:
                file.write(contents[topic])
        elif topic == "delete-topic":
            admin.delete_topics([topic])[topic].result(30)
        else:
            for future in admin.delete_records([TopicPartition(topic, 0, 1 if topic == "delete-extent" else 2)]).values():
                future.result(30)
        cleared = wait_until(lambda: not is_reported(), 30, 2)
        log_line(f"{topic}: {reported=} {cleared=}")
        if reported == is_control or not cleared:
            violations.append(topic)
    return (BUG if violations else HOLDS), f"{violations=}"


run_reproduction(check_remedies)
