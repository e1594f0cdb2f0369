#!/usr/bin/env python3
"""Stops a cluster of 0.1.0 with unuploaded records, and interrupts copies of its upgrade with kills and restores.

SEED and ROUND_COUNT are optional. --control interrupts nothing.
"""
import os
import random
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

PARTITION_COUNT = 3


def check_upgrades(cluster, is_control):
    def kill_nodes():
        for path in (cluster.directory / "nodes").iterdir():
            cluster.send_signal(path.name, signal.SIGKILL)
        cluster.run_command("down", logs=False)

    def send_transaction(producer, value):
        producer.begin_transaction()
        for partition in range(PARTITION_COUNT):
            producer.produce("payments", value, partition=partition)
        assert producer.flush(30) == 0

    def create_producer(transactional_id):
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": transactional_id, "transaction.timeout.ms": 900_000, "log_level": 0})
        producer.init_transactions(90)
        return producer

    generator, new_launcher = random.Random(int(os.environ.get("SEED", 1))), cluster.launcher
    tools_directory = Path(new_launcher).resolve().parent / ".tools"
    cluster.launcher = str(tools_directory / "release-0.1.0/tidelog")
    cluster.start_cluster(2, 3, {"flush.interval.ms": 15_000, "wal.capacity.bytes": 128 << 20})
    for topic in ("orders", "payments"):
        cluster.create_topic(topic, PARTITION_COUNT)
    acknowledged, committed_values, producer = {partition: {} for partition in range(PARTITION_COUNT)}, [], create_producer("payer")
    for index in range(8):
        for partition, values in acknowledged.items():
            values.update(cluster.send_records("orders", [generator.randbytes(300) for _ in range(200)], partition))
        send_transaction(producer, value := b"payment-%d" % index)
        (producer.commit_transaction if index % 3 else producer.abort_transaction)(30)
        committed_values += [value] * bool(index % 3)
        if index == 4:
            cluster.run_command("fault", "object-service", "--unavailable", "true").check_returncode()
        cluster.run_command("move", generator.choice(["orders", "payments"]), generator.randrange(PARTITION_COUNT), generator.randrange(2), logs=False)
        time.sleep(3 * (index < 4))
    send_transaction(producer, b"open")
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing", "log_level": 0})
    consumer.commit(offsets=[TopicPartition("orders", 0, 77)], asynchronous=False)
    consumer.close()
    del producer
    cluster.run_command("down", logs=False)
    original_directory = cluster.root_directory / "original"
    cluster.directory.rename(original_directory)
    for round_index in range(int(os.environ.get("ROUND_COUNT", 6))):
        shutil.rmtree(cluster.directory, ignore_errors=True)
        subprocess.run(["cp", "-a", "--sparse=always", original_directory, cluster.directory], check=True)
        steps = []
        for _ in range(0 if is_control else generator.randint(1, 3)):
            cluster.launcher = generator.choice([new_launcher, new_launcher, str(tools_directory / "rolling-release/tidelog")])
            start = subprocess.Popen([cluster.launcher, "up", "--detach", "--set=broker/memory.bytes=1536MiB", "--dir", cluster.directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(delay_seconds := generator.uniform(4, 16))
            start.kill()
            start.wait()
            kill_nodes()
            steps.append((cluster.launcher == new_launcher, round(delay_seconds, 1)))
            cluster.launcher = new_launcher
            if generator.random() < 0.4 and "no acknowledged record is lost" in cluster.run_command("quorum", "restore", logs=False).stdout:
                for node_id in (1, 2):
                    cluster.clear_data_directory(f"controller-{node_id}")
                cluster.restore_controller().check_returncode()
                steps.append("restore")
        cluster.launcher = new_launcher
        if (start := cluster.run_command("up", "--detach", "--set=broker/memory.bytes=1536MiB", timeout_seconds=200, logs=False)).returncode:
            return BUG, f"After steps={steps}, `up` fails: {start.stdout}"
        create_producer("payer")
        consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "billing", "log_level": 0})
        results = {"offset": consumer.committed([TopicPartition("orders", 0)], 60)[0].offset == 77,
                   "orders": all(cluster.read_partition("orders", partition)[0] == values for partition, values in acknowledged.items()),
                   "payments": all(list(cluster.read_partition("payments", partition)[0].values()) == committed_values for partition in acknowledged),
                   "finish-upgrade": cluster.run_command("finish-upgrade", logs=False).returncode == 0,
                   "verify": cluster.run_command("history", "verify", "--read-data", logs=False).returncode == 0,
                   "status": wait_until(lambda: cluster.run_command("status", "--check", logs=False).returncode == 0, 40)}
        consumer.close()
        log_line(f"round_index={round_index}, steps={steps}, results={results}")
        if not all(results.values()):
            return BUG, f"After steps={steps}, results={results}"
        cluster.run_command("down", logs=False)
    return HOLDS, "Every upgrade kept the records, the transactions and the offset"


run_reproduction(check_upgrades)
