#!/usr/bin/env python3
"""Lists 100 groups, restarts two brokers in turn, and lists them again with new clients once the cluster is stable.

--control omits the first listing.
"""
import sys
import warnings
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ConsumerGroupTopicPartitions
from kafka import KafkaAdminClient
from pipeline_support import *

warnings.simplefilter("ignore")


def count_with_tool(cluster):
    result = subprocess.run([SCRIPT_DIRECTORY.parent / "kafka-peer/kafka-peer", "tool", "consumer.group.ConsumerGroupCommand",
                             "--bootstrap-server", cluster.bootstrap, "--list"], capture_output=True, text=True, timeout=60)
    return "NotCoordinatorException" if "NotCoordinator" in result.stdout + result.stderr else result.stdout.count("group-")


def count_with_librdkafka(cluster):
    admin = cluster.create_admin()
    admin.list_topics(timeout=10)
    return len({group.id for group in admin.list_groups(timeout=20)})


def count_with_kafka_python(cluster):
    return len(KafkaAdminClient(bootstrap_servers=cluster.bootstrap).list_consumer_groups())


def find_wrong_results(cluster, label):
    results = {}
    for count_groups in (count_with_librdkafka, count_with_kafka_python, count_with_tool):
        try:
            results[count_groups.__name__] = count_groups(cluster)
        except Exception as error:
            results[count_groups.__name__] = type(error).__name__
    print_line(f"{label}: {results}")
    return {name: result for name, result in results.items() if result != 100}


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("input", 1)
        admin = cluster.create_admin()
        for group_id in map("group-{}".format, range(100)):
            admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id, [TopicPartition("input", 0, 0)])])[group_id].result()
        if not is_control:
            assert not find_wrong_results(cluster, "Before the restart")
        for broker_id in (1, 2):
            cluster.run_command("restart", "broker", broker_id).check_returncode()
            print_line(f"broker-{broker_id} has restarted")
        leader_ids = None
        while leader_ids != (leader_ids := cluster.get_leader_ids("__consumer_offsets")):
            time.sleep(10)
        print_line(f"No coordinator has moved for 10 s: {cluster.describe_status()}")
        wrong_results = find_wrong_results(cluster, "After the restart")
        time.sleep(4)
        find_wrong_results(cluster, "4 s later")
        return int(bool(wrong_results)), f"Results other than 100 groups: {wrong_results}"


run_script(run_scenario)
