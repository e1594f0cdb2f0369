#!/usr/bin/env python3
"""Lists 100 groups with the same admin clients before and after a scale-out from one broker to three.

--control refreshes the clients' metadata after the scale-out. --duration also waits for complete listings.
"""
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ConsumerGroupTopicPartitions
from kafka import KafkaAdminClient
from pipeline_support import *


def count_groups(admin, python_admin):
    result = admin.list_consumer_groups(request_timeout=10).result()
    assert not result.errors, f"ListGroups failed with errors={result.errors}"
    return {"librdkafka": len({group.group_id for group in result.valid}), "kafka-python": len(python_admin.list_consumer_groups())}


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory, "--brokers", 1) as cluster:
        cluster.create_topic("input", 1)
        admin, python_admin = cluster.create_admin(), KafkaAdminClient(bootstrap_servers=cluster.bootstrap)
        for group_id in map("group-{}".format, range(100)):
            admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id, [TopicPartition("input", 0, 0)])])[group_id].result()
        print_line(f"Before the scale-out: {count_groups(admin, python_admin)}")
        cluster.run_command("scale", 3).check_returncode()
        wait_until(lambda: len(cluster.count_partitions_by_leader("__consumer_offsets")) > 1, 30)
        time.sleep(20)
        if is_control:
            admin.list_topics(timeout=10)
            python_admin = KafkaAdminClient(bootstrap_servers=cluster.bootstrap)
        counts = count_groups(admin, python_admin)
        print_line(f"20 s after any moves: {counts}, coordinators={cluster.count_partitions_by_leader('__consumer_offsets')}, {cluster.describe_status()}")
        for _ in range(11 if "--duration" in sys.argv else 0):
            time.sleep(30)
            print_line(count_groups(admin, python_admin))
        return int(set(counts.values()) != {100}), f"Listed {counts} of 100 groups without an error"


run_script(run_scenario)
