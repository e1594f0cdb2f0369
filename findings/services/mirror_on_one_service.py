#!/usr/bin/python3
"""After an outage of service 0, the mirror is only on service 1. Service 1 fails just before service 0 returns.

With --control, it fails 20 s after that return.
"""
from services_support import *


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=2, controller_count=1, options=["--volume-services", 2])
    load = Load(cluster, "events", 4)
    cluster.stop_node("volume-service-0")
    time.sleep(50)
    if not is_control:
        cluster.stop_node("volume-service-1")
    start_node(cluster, "volume-service", 0).check_returncode()
    if is_control:
        time.sleep(20)
        cluster.stop_node("volume-service-1")
    log_line([list_volume_tokens(cluster, index) for index in range(2)])
    time.sleep(5)
    resumed = wait_until(lambda: load.count_stalled_partitions() == 0, 60)
    try:
        cluster.create_topic("later")
        created = True
    except KafkaException:
        created = False
    cluster.run_command("quorum", "status")
    start_node(cluster, "volume-service", 1)
    violation_count = load.verify_records()
    return (HOLDS if created and resumed and not violation_count else BUG), (
        f"With only service 1 down, created={created} resumed={resumed} violation_count={violation_count}.")


run_reproduction(reproduce)
