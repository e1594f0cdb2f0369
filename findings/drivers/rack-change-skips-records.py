#!/usr/bin/env python3
"""drivers-1: a group with client.rack rebalances when a partition moves to another zone, and skips records.

Each group has two members. After all have their positions, partition 0 moves once. Around the first member's periodic metadata refresh,
each partition gets its first two records. The refresh interval is 50 s, or with --default-refresh the default of 300 s.
With --java, the members use Java 4.4 and refresh every 2 s, and the records are sent during the move.
--scale adds a broker instead of the move. With --kafka, partition 0 changes its leader.
--three-replicas replaces the default replication factor, and needs --scale to change the racks.
"""
import sys
import threading
from collections import Counter, defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ElectionType, Producer
from confluent_kafka.admin import NewTopic
from pipeline_support import *

TOPIC, PARTITION_COUNT, MEMBER_COUNT = "events", 40, 2
REFRESH_SECONDS = 300 if "--default-refresh" in sys.argv else 50
CONFIGS_BY_GROUP = {"with-rack": {"client.rack": "zone-0"}, "without-rack": {}}


def set_kafka_racks(port, directory):
    kafka_peer = SCRIPT_DIRECTORY.parent / "kafka-peer/kafka-peer"
    environment = os.environ | {"KAFKA_BASE_PORT": str(port + 990), "KAFKA_HEAP": "512m"}
    subprocess.run([kafka_peer, "stop", directory], env=environment, check=True)
    time.sleep(2)
    for node_id in range(4):
        with open(directory / f"node-{node_id}.properties", "a") as properties:
            properties.write(f"broker.rack=zone-{node_id % 3}\n")
        subprocess.run([kafka_peer, "start-node", directory, str(node_id)], env=environment, check=True)
    time.sleep(25)


def run_scenario(launcher, port, directory, is_control):
    uses_kafka, uses_java = "--kafka" in sys.argv, "--java" in sys.argv
    with start_cluster(launcher, port, directory, *(f"--set=broker-{index}/node.zone=zone-{index % 3}" for index in range(4))) as cluster, contextlib.ExitStack() as cleanup:
        if uses_kafka:
            set_kafka_racks(port, directory / "kafka")
        admin = cluster.create_admin()
        admin.create_topics([NewTopic(TOPIC, PARTITION_COUNT, 3 if "--three-replicas" in sys.argv else -1)])[TOPIC].result()
        time.sleep(3)
        delivered, acknowledged, assignment_counts, partitions_at_end, errors = defaultdict(set), set(), Counter(), defaultdict(set), []

        def consume_records(group):
            consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group, "enable.partition.eof": True, "log_level": 0,
                                 "topic.metadata.refresh.interval.ms": REFRESH_SECONDS * 1000} | CONFIGS_BY_GROUP[group])
            consumer.subscribe([TOPIC], on_assign=lambda *_: assignment_counts.update([group]))
            while True:
                if (message := consumer.poll(0.1)) is None:
                    continue
                if not message.error():
                    delivered[group].add((message.partition(), message.offset()))
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    partitions_at_end[group].add(message.partition())
                else:
                    errors.append(message.error())

        def run_java_member(group):
            config = {"bootstrap.servers": cluster.bootstrap, "group.id": group, "metadata.max.age.ms": "2000"} | CONFIGS_BY_GROUP[group]
            process = subprocess.Popen([*java, Path(__file__).with_name("RackConsumer.java"), TOPIC, *map("=".join, config.items())],
                                       stdout=subprocess.PIPE, stderr=open(directory / f"{group}.log", "a"), text=True)
            cleanup.callback(process.kill)
            for kind, *numbers in map(str.split, process.stdout):
                if kind == "ASSIGNMENT":
                    assignment_counts[group] += 1
                elif kind == "POSITION":
                    partitions_at_end[group].add(numbers[0])
                else:
                    delivered[group].add(tuple(map(int, numbers)))

        def change_leader():
            replica_ids = admin.list_topics(TOPIC, timeout=20).topics[TOPIC].partitions[0].replicas
            if "--scale" in sys.argv:
                cluster.run_command("scale", 4)
            elif uses_java and not uses_kafka:
                # Only the group's leader compares the racks, so each member must refresh its metadata.
                reassign_partitions(cluster.port, TOPIC, {index: (leader_ids[index] + 1) % 3 for index in (0, PARTITION_COUNT - 1)})
            else:
                target_ids = replica_ids[1:] + replica_ids[:1] if uses_kafka else [(replica_ids[0] + 1) % 3]
                replicas = wire.encode_compact_array([struct.pack(">i", broker_id) for broker_id in target_ids])
                topics = wire.encode_compact_array([wire.encode_compact_string(TOPIC) + wire.encode_compact_array([bytes(4) + replicas + b"\0"]) + b"\0"])
                with wire.KafkaConnection(cluster.port) as connection:
                    connection.call_api(45, 0, struct.pack(">i", 10000) + topics + b"\0", flexible=True)
                if uses_kafka:
                    admin.elect_leaders(ElectionType.PREFERRED, [TopicPartition(TOPIC, 0)]).result()

        java = uses_java and create_java_command(directory, "info")
        refresh_time = time.monotonic() + REFRESH_SECONDS
        for _ in range(MEMBER_COUNT):
            for group in CONFIGS_BY_GROUP:
                threading.Thread(target=run_java_member if uses_java else consume_records, args=[group], daemon=True).start()
            time.sleep(10)
        assert wait_until(lambda: all(len(partitions_at_end[group]) == PARTITION_COUNT for group in CONFIGS_BY_GROUP), 90), "A partition has no position"
        print_line("Every partition has a position")
        assignment_counts.clear()
        leader_ids = cluster.get_leader_ids(TOPIC)
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})
        if not is_control:
            threading.Timer(1, change_leader).start()
        if not uses_java:
            time.sleep(refresh_time - 2 - time.monotonic())
        for partition in range(PARTITION_COUNT):
            for key in ("key", None):
                producer.produce(TOPIC, "value", key, partition, on_delivery=lambda error, message: error or acknowledged.add((message.partition(), message.offset())))
            time.sleep(0.2)
        assert producer.flush(30) == 0 and len(acknowledged) == 2 * PARTITION_COUNT, "A record was not acknowledged"
        wait_until(lambda: all(delivered[group] == acknowledged for group in CONFIGS_BY_GROUP), 20)
        # A later record distinguishes a skipped record from a delayed one.
        for partition in range(PARTITION_COUNT):
            producer.produce(TOPIC, "last", partition=partition)
        assert wait_until(lambda: all((partition, 2) in delivered[group] for group in CONFIGS_BY_GROUP for partition in range(PARTITION_COUNT)), 30), "A group has stalled"
        moved_count = len(leader_ids.items() - cluster.get_leader_ids(TOPIC).items())
        assert is_control or moved_count, "No leader has changed"
        print_line("Every last record was delivered")
        skipped_counts = {group: len(acknowledged - delivered[group]) for group in CONFIGS_BY_GROUP}
        return int(any(skipped_counts.values())), (f"acknowledged={len(acknowledged)} moved_partitions={moved_count} skipped={skipped_counts} "
                                                   f"assignments={dict(assignment_counts)} errors={errors[:3]}")


run_script(run_scenario)
