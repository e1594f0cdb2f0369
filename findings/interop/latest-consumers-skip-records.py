#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-6: group consumers start at the latest offset of an empty topic. Their coordinators move once while each partition gets its
# first record. --control leaves out the move. See reader-sweep.py for the clients; KafkaJS and Sarama are adapters-1.
from interop_support import *
from confluent_kafka import Producer

TOPIC, PARTITION_COUNT = "events", 60


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("OMITTED_READERS", "kafkajs sarama sarama-newest")
    with start_cluster(launcher, port, directory, "--set=balancer.enabled=false") as cluster:
        cluster.create_topic(TOPIC, PARTITION_COUNT)
        processes = {name: subprocess.Popen([*command, cluster.bootstrap, TOPIC, name, "1048576"], env=os.environ | {"OFFSET_RESET": "latest"},
                                            stdout=open(directory / f"{name}.out", "w"), stderr=open(directory / f"{name}.log", "w"))
                     for name, command in list_reader_commands(directory).items()}
        try:
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})
            list_partitions = lambda name: {int(line.split()[0]) for line in (directory / f"{name}.out").read_text().split("\n")[:-1]}
            assert wait_until(lambda: producer.produce(TOPIC, "probe", partition=0) or all(map(list_partitions, processes)), 60, 1), "A consumer did not start"
            time.sleep(5)
            if not is_control:
                leader_ids = cluster.get_leader_ids("__consumer_offsets")
                reassign_partitions(cluster.port, "__consumer_offsets", {index: (leader_id + 1) % 3 for index, leader_id in leader_ids.items()})
            for partition in range(1, PARTITION_COUNT):
                producer.produce(TOPIC, "first", partition=partition)
                assert producer.flush(30) == 0, "A record was not acknowledged"
                time.sleep(0.2)
            count_skipped = lambda: {name: PARTITION_COUNT - len(list_partitions(name)) for name in processes}
            wait_until(lambda: not any(count_skipped().values()), 15)
            for partition in range(PARTITION_COUNT):
                producer.produce(TOPIC, "second", partition=partition)
            assert wait_until(lambda: not any(count_skipped().values()), 30), f"Consumers are stalled: {count_skipped()}"
            delivered_counts = {name: sum(line.split()[1] == "0" and line.split()[0] != "0" for line in set((directory / f"{name}.out").read_text().splitlines()))
                           for name in processes}
            skipped_counts = {name: PARTITION_COUNT - 1 - count for name, count in delivered_counts.items()}
            return int(any(skipped_counts.values())), f"Skipped records, of {PARTITION_COUNT - 1}: {skipped_counts}"
        finally:
            for process in processes.values():
                process.kill()


run_script(run_scenario)
