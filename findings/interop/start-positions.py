#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# For LOAD_SECONDS, each client starts consumers at committed offsets, with the latest offset as its fallback, while partitions and
# coordinators move every MOVE_SECONDS. Each must deliver exactly the remaining records. See reader-sweep.py for the clients.
import itertools
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from interop_support import *
from confluent_kafka import ConsumerGroupTopicPartitions, Producer

TOPIC, PARTITION_COUNT, RECORD_COUNT = "events", 6, 50


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--set=group.initial.rebalance.delay.ms=0") as cluster:
        cluster.create_topic(TOPIC, PARTITION_COUNT)
        producer, admin = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0}), cluster.create_admin()
        for partition, index in itertools.product(range(PARTITION_COUNT), range(RECORD_COUNT)):
            producer.produce(TOPIC, str(index), partition=partition)
        producer.flush(30)
        deadline = time.monotonic() + int(os.environ.get("LOAD_SECONDS", 90))

        def run_consumer(command, group_id):
            offsets = {partition: random.randrange(1, RECORD_COUNT) for partition in range(PARTITION_COUNT)}
            positions = [TopicPartition(TOPIC, partition, offset, leader_epoch=random.choice([-1, 0])) for partition, offset in offsets.items()]
            try:
                result = admin.alter_consumer_group_offsets([ConsumerGroupTopicPartitions(group_id, positions)])[group_id].result()
                assert not any(position.error for position in result.topic_partitions)
            except Exception:
                return "not_started"
            path = directory / f"{group_id}.out"
            process = subprocess.Popen([*command, cluster.bootstrap, TOPIC, group_id, "1048576"], stdout=path.open("w"),
                                       stderr=path.with_suffix(".log").open("w"), env=os.environ | {"OFFSET_RESET": "latest"})
            expected = {(partition, offset) for partition, start in offsets.items() for offset in range(start, RECORD_COUNT)}
            read_pairs = lambda: {tuple(map(int, line.split()[:2])) for line in path.read_text().split("\n")[:-1]}
            wait_until(lambda: expected <= read_pairs() or process.poll() is not None, 30 + max(0, deadline - time.monotonic()), 0.1)
            has_exited, pairs = process.poll() is not None, read_pairs()
            process.kill()
            process.wait()
            if pairs == expected:
                return "exact"
            print_line(f"{group_id}: {has_exited=} {offsets=} missing={Counter(pair[0] for pair in expected - pairs)} unexpected={len(pairs - expected)}")
            return "exited" if has_exited else "wrong"

        def repeat_consumer(name, command):
            group_ids = itertools.takewhile(lambda _: time.monotonic() < deadline, (f"{name}-{index}" for index in itertools.count()))
            return Counter(run_consumer(command, group_id) for group_id in group_ids)

        futures = {name: ThreadPoolExecutor().submit(repeat_consumer, name, command) for name, command in list_reader_commands(directory).items()}
        while time.monotonic() < deadline:
            time.sleep(float(os.environ.get("MOVE_SECONDS", 0.5)) * random.uniform(0.2, 1.8))
            for topic, partition_count in () if is_control else ((TOPIC, PARTITION_COUNT), ("__consumer_offsets", 50)):
                reassign_partitions(cluster.port, topic, {index: random.randrange(3) for index in range(partition_count) if random.random() < 0.5})
        for name, future in futures.items():
            print_line(f"{name}: {dict(future.result())}")
        failed_names = [name for name, future in futures.items() if future.result()["wrong"] or future.result()["exited"]]
        return int(bool(failed_names)), f"{failed_names=}"


run_script(run_scenario)
