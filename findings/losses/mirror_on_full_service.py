#!/usr/bin/env python3
"""Creates topics while the mirror's volumes fail with DISK_FULL, then loses all controller disks. The restore must keep every acknowledged topic and record.

First one of two volume services is full, and then both mirror volumes. --control injects no fault.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def check_mirror(cluster, is_control):
    def list_mirror_volumes(service_pattern):
        volume_ids = []
        for path in cluster.directory.glob(f"nodes/volume-service-{service_pattern}/data/volumes/*.state"):
            try:
                volume_ids += [path.stem] if b"mirror-" in path.read_bytes() else []
            except FileNotFoundError:
                pass
        return volume_ids

    def set_probability(volume_ids, probability):
        for volume_id in volume_ids:
            cluster.run_command("fault", "volume-service", "--scope", volume_id, "--probability", f"disk_full={0 if is_control else probability}", logs=False)

    def create_topics(phase, duration_seconds, full_service=None):
        deadline, full_ids, failure_count, max_seconds = time.monotonic() + duration_seconds, set(), 0, 0
        while time.monotonic() < deadline:
            if full_service is not None:
                new_ids = set(list_mirror_volumes(full_service)) - full_ids
                set_probability(new_ids, 1)
                full_ids |= new_ids
            topic, start_time = f"{phase}-{int(time.monotonic() * 1000)}", time.monotonic()
            if admin.create_topics([NewTopic(topic, 1)], operation_timeout=8, request_timeout=10)[topic].exception():
                failure_count += 1
            else:
                max_seconds = max(max_seconds, time.monotonic() - start_time)
                acknowledged[topic] = cluster.send_records(topic, [topic.encode()], timeout_seconds=10)
            time.sleep(1)
        log_line(f"{phase=} topic_count={len(acknowledged)} {failure_count=} {max_seconds=:.1f} {len(full_ids)=} volumes={list_mirror_volumes('*')}")
        return failure_count

    cluster.start_cluster(1, 3, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000}, ("--volume-services", 2))
    admin, acknowledged = cluster.create_admin(), {}
    failure_count = create_topics("one", 130, 0)
    cluster.run_command("status", "--check")
    volume_ids = list_mirror_volumes("*")
    set_probability(volume_ids, 1)
    create_topics("both", 50)
    cluster.run_command("quorum", "status")
    set_probability(volume_ids, 0)
    late_failure_count = create_topics("none", 20)
    cluster.run_command("quorum", "status")
    for node_id in range(3):
        cluster.stop_node(f"controller-{node_id}")
        cluster.clear_data_directory(f"controller-{node_id}")
    cluster.restore_controller().check_returncode()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    topics = cluster.create_admin().list_topics(timeout=30).topics
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "reader", "enable.auto.commit": False, "log_level": 0})
    consumer.assign([TopicPartition(topic, 0, 0) for topic in acknowledged if topic in topics])
    stored = {message.topic() for message in consumer.consume(len(acknowledged), 30) if not message.error()}
    missing = [topic for topic, values in acknowledged.items() if topic not in topics or (values and topic not in stored)]
    log_line(*(f"{len(cluster.search_log(f'controller-{node_id}', 'Replacing the mirror'))} replacements;" for node_id in range(3)))
    return (BUG if missing or failure_count or late_failure_count > 1 else HOLDS), f"{missing=} of {len(acknowledged)} topics, {failure_count=} {late_failure_count=}"


run_reproduction(check_mirror)
