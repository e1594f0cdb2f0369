#!/usr/bin/env python3
"""Rolls from OLD_LAUNCHER to LAUNCHER, back and forward, with live and silent members, commits and timed-out transactions.

--control uses OLD_LAUNCHER throughout.
"""
import sys
import threading
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import KafkaException, Producer
from pipeline_support import *

FORMATTERS = ("OffsetsMessageFormatter", "GroupMetadataMessageFormatter")


def run_tool(*arguments):
    return subprocess.run([SCRIPT_DIRECTORY.parent / "kafka-peer/kafka-peer", "tool", *arguments], capture_output=True, text=True, timeout=90)


def run_scenario(launcher, port, directory, is_control):
    old_launcher = os.environ["OLD_LAUNCHER"]
    stopped, violations, counts, outcomes = threading.Event(), [], Counter(), {}
    with start_cluster(old_launcher, port, directory) as cluster:
        config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0}
        cluster.create_topic("input", 1)
        cluster.create_topic("output", 6)

        def run_member(group_id, settings):
            consumer = Consumer(config | settings | {"group.id": group_id, "enable.auto.commit": False})
            consumer.subscribe(["input"], on_lost=lambda *_: (counts.update(["lost"]), print_line(f"{group_id} lost its assignment")))
            offset = confirmed_offset = 0
            while not stopped.is_set():
                consumer.poll(7)
                try:
                    stored_offset = consumer.committed([TopicPartition("input", 0)], 10)[0].offset
                    if confirmed_offset and not confirmed_offset <= stored_offset <= offset:
                        violations.append((group_id, confirmed_offset, stored_offset))
                    offset += 1
                    if not consumer.commit(offsets=[TopicPartition("input", 0, offset)], asynchronous=False)[0].error:
                        confirmed_offset = offset
                        counts["commits"] += 1
                except KafkaException as error:
                    counts[error.args[0].name()] += 1

        def run_transactions(index):
            producer, sequence = None, 0
            while not stopped.wait(0.3):
                sequence += 1
                value = f"{index}:{sequence}"
                try:
                    if producer is None:
                        producer = Producer(config | {"transactional.id": f"id-{value}", "transaction.timeout.ms": 3000})
                        producer.init_transactions(20)
                    producer.begin_transaction()
                    for partition in range(6):
                        producer.produce("output", value, partition=partition)
                    producer.flush(10)
                    time.sleep(6 if sequence % 8 == 0 else 0)
                    producer.commit_transaction(20)
                    outcomes[value] = "committed"
                except (KafkaException, SystemError):
                    outcomes[value], producer = "expired" if sequence % 8 == 0 else "unknown", None

        variants = {"consumer": {"group.protocol": "consumer"}, "classic45": {}, "classic10": {"session.timeout.ms": 10000}, "classic6": {"session.timeout.ms": 6000, "heartbeat.interval.ms": 2000}}
        threads = [threading.Thread(target=run_member, args=(f"{name}-{index}", settings)) for name, settings in variants.items() for index in range(10)]
        threads += [threading.Thread(target=run_transactions, args=(index,)) for index in range(6)]
        for thread in threads:
            thread.start()
        time.sleep(12)
        for step, next_launcher in enumerate((launcher, old_launcher, launcher)):
            subprocess.run([sys.executable, "-c", f"""import os, time, confluent_kafka
members = [confluent_kafka.Consumer({config} | {{'group.id': f'silent-{step}-{{index}}', 'group.protocol': ('classic', 'consumer')[index % 2]}}) for index in range(12)]
for member in members: member.subscribe(['input'])
time.sleep(5)
os._exit(0)"""])
            cluster.launcher = old_launcher if is_control else next_launcher
            for role, node_id in (("controller", 0), ("broker", 0), ("broker", 1), ("broker", 2)):
                cluster.run_command("restart", role, node_id).check_returncode()
                print_line(f"step={step}: restarted {role}-{node_id}")
            time.sleep(8)
        stopped.set()
        for thread in threads:
            thread.join()
        read_counts = Counter(message.value().decode() for message in read_topic(cluster.bootstrap, "output", 6))
        violations += [(value, outcome, read_counts[value]) for value, outcome in outcomes.items()
                       if read_counts[value] not in {"committed": [6], "expired": [0], "unknown": [0, 6]}[outcome]]
        print_line(f"Record types: {Counter(int.from_bytes(message.key()[:2]) for message in read_topic(cluster.bootstrap, '__consumer_offsets', 50))}")
        for formatter in FORMATTERS:
            result = run_tool("consumer.ConsoleConsumer", "--bootstrap-server", cluster.bootstrap, "--topic", "__consumer_offsets", "--from-beginning",
                              "--timeout-ms", "8000", "--formatter", f"org.apache.kafka.tools.consumer.{formatter}")
            print_line(f"{formatter}: exit_code={result.returncode}, {result.stderr[-400:]}")
        print(run_tool("consumer.group.ConsumerGroupCommand", "--bootstrap-server", cluster.bootstrap, "--list", "--state").stdout)
        return int(bool(violations)), f"{counts}, {Counter(outcomes.values())}, violations={violations[:10]}"


run_script(run_scenario)
