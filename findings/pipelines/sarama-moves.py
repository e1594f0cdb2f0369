#!/usr/bin/env python3
"""Moves partitions under an idempotent Sarama producer, and looks up every acknowledged record.

SARAMA_PRODUCER names one or more builds of sarama_producer.go, separated by spaces.
--control moves nothing. --kill kills brokers instead. --mixed alternates moves, kills and pauses.
MOVE_COUNT is the number of these events. --kafka runs the moves on Apache Kafka.
--expiry moves nothing, and stops the producers until their ids have expired. Its control keeps the default expiry.
"""
import signal
from collections import Counter, defaultdict

from pipeline_support import *

PARTITION_COUNT, MOVE_COUNT = 12, int(os.environ.get("MOVE_COUNT", 1))


def check_results(cluster, topic, output_path):
    offsets_by_key, last_sequences, counts = defaultdict(list), Counter(), Counter()
    for message in read_topic(cluster.bootstrap, topic, PARTITION_COUNT):
        key = message.key().decode()
        sequence = int(key.split(":")[1])
        counts["duplicated"] += key in offsets_by_key
        counts["reordered"] += sequence < last_sequences[message.partition()]
        last_sequences[message.partition()] = sequence
        offsets_by_key[key].append(message.offset())
    lost_sequences = []
    for line in output_path.read_text().split("\n")[:-1]:
        outcome, key, _, offset = line.split(" ", 3)
        counts[outcome] += 1
        if outcome == "acknowledged" and key not in offsets_by_key:
            counts["lost"] += 1
            lost_sequences.append(int(key.split(":")[1]))
            # Sarama leaves the offset at 0 after DUPLICATE_SEQUENCE_NUMBER.
            counts["lost_without_offset"] += offset == "0"
    if lost_sequences:
        print_line(f"{topic} lost records between the numbers {min(lost_sequences)} and {max(lost_sequences)}")
    return counts


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    programs = {f"topic-{index}": program for index, program in enumerate(os.environ["SARAMA_PRODUCER"].split())}
    expiry_arguments = []
    if "--expiry" in sys.argv and not is_control:
        expiry_arguments = ["--set=producer.id.expiration.ms=5000"]
        os.environ["KAFKA_EXTRA_CONFIG"] = str(directory / "kafka.properties")
        (directory / "kafka.properties").write_text("producer.id.expiration.ms=5000\nproducer.id.expiration.check.interval.ms=1000\n")
    with start_cluster(launcher, port, directory, *expiry_arguments) as cluster:
        broker_ids = sorted(cluster.create_admin().list_topics(timeout=30).brokers)
        for topic in programs:
            cluster.create_topic(topic, PARTITION_COUNT)
        producers = [subprocess.Popen([program, cluster.bootstrap, topic, "record", os.environ.get("RECORDS_PER_MILLISECOND", "2")], stdin=subprocess.PIPE,
                                      stdout=open(directory / f"{topic}.out", "w"), stderr=open(directory / f"{topic}.log", "w"))
                     for topic, program in programs.items()]
        try:
            for move_index in range(MOVE_COUNT):
                time.sleep(3)
                if "--expiry" in sys.argv:
                    for producer in producers:
                        producer.send_signal(signal.SIGSTOP)
                    time.sleep(22)
                    for producer in producers:
                        producer.send_signal(signal.SIGCONT)
                elif "--mixed" in sys.argv and move_index % 4 == 3:
                    node = ("broker-1", "volume-service-0", "broker-0")[move_index // 4 % 3]
                    cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(3)
                    cluster.send_signal(node, signal.SIGCONT)
                elif "--kill" in sys.argv or ("--mixed" in sys.argv and move_index % 4 == 1):
                    cluster.send_signal(f"broker-{move_index % 3}", signal.SIGKILL)
                    time.sleep(1)
                    cluster.run_command("up", "--detach")
                elif not is_control:
                    for topic in programs:
                        reassign_partitions(cluster.port, topic, {index: broker_ids[broker_ids.index(leader_id) - 1]
                                                                  for index, leader_id in cluster.get_leader_ids(topic).items() if leader_id >= 0})
            time.sleep(20)
            for producer in producers:
                producer.stdin.close()
            wait_until(lambda: all(producer.poll() is not None for producer in producers), 60)
        finally:
            for producer in producers:
                producer.kill()
        totals = Counter()
        for topic, program in programs.items():
            counts = check_results(cluster, topic, directory / f"{topic}.out")
            print_line(f"{Path(program).name}: {dict(counts)}")
            totals += counts
        return (1 if totals["lost"] or totals["duplicated"] else 0 if totals["acknowledged"] else 2), str(dict(totals))


run_script(run_scenario)
