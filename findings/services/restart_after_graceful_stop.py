#!/usr/bin/python3
"""All seven brokers get SIGTERM, 3 s apart, and are started again. The first ones with a WAL take over twice their share.

With STOP_SIGNAL=SIGKILL, they are killed at once; VOLUME_LATENCY_US=80000 then delays the controller's commits.
With --control, they keep running.
"""
from collections import Counter

from services_support import *

BROKER_COUNT, PARTITION_COUNT = 7, 3500


def count_partitions_by_leader(admin):
    try:
        return Counter(partition.leader for partition in admin.list_topics("events", timeout=3).topics["events"].partitions.values())
    except KafkaException:
        return Counter()


def reproduce(cluster, is_control):
    cluster.start_cluster(BROKER_COUNT, 1, {"memory.bytes": 2 << 30, "broker.warmup.max.ms": 0,
                                            "volume.latency.us": os.environ.get("VOLUME_LATENCY_US", 500)})
    cluster.create_topic("events", PARTITION_COUNT)
    time.sleep(5)
    names = [f"broker-{broker_id}" for broker_id in reversed(range(0 if is_control else BROKER_COUNT))]
    stop_signal = signal.Signals[os.environ.get("STOP_SIGNAL", "SIGTERM")]
    for name in names:
        cluster.send_signal(name, stop_signal)
        if stop_signal == signal.SIGTERM:
            wait_until(lambda: not cluster.find_process_id(name), 3, 0.1)
    if not wait_until(lambda: not any(map(cluster.find_process_id, names)), 90):
        return UNKNOWN, "The brokers did not exit."
    cluster.run_command("inspect-wal")
    cluster.stop_node("controller-0", signal.SIGTERM)
    # The controller starts last, so that all brokers register together.
    for name in names:
        cluster.start_extra_node("broker", name, name, {})
    time.sleep(10)
    cluster.start_extra_node("controller", "controller-0", "controller-0", {})
    max_count, previous_counts, deadline = 0, None, time.monotonic() + 30
    admin = cluster.create_admin()
    while time.monotonic() < deadline:
        counts = count_partitions_by_leader(admin)
        if counts != previous_counts:
            log_line(dict(sorted(counts.items())))
        previous_counts = counts
        max_count = max([max_count] + [count for leader, count in counts.items() if leader >= 0])
        time.sleep(0.2)
    limit = 2 * (PARTITION_COUNT + 100) // BROKER_COUNT  # Allows for the internal topics.
    return (UNKNOWN if not max_count else BUG if max_count > limit else HOLDS), f"One broker led {max_count} partitions; limit={limit}."


run_reproduction(reproduce)
