#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Java and librdkafka consumers replay with read_committed, random fetch sizes, seeks and pauses, beside transactions, merges,
# key compaction, moves, an outage and a kill. Checks each record and gap, and the memory. With --control, there is no fault.
import bisect
import collections
import itertools
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

DIRECTORY = Path(__file__).resolve().parent
sys.path.insert(0, str(DIRECTORY / "../history"))
from support import IS_CONTROL, Cluster, TopicPartition, print_event, run_scenario, wait_until

DURATION_SECONDS, PARTITION_COUNT = 90, 3
PARTITIONS = list(itertools.product(("plain", "compacted"), range(PARTITION_COUNT)))
SETTINGS = {"memory.bytes": "2GiB", "flush.interval.ms": 700, "history.poll.interval.ms": 500, "history.index.interval.ms": 3000,
            "history.compaction.interval.ms": 5000, "history.extent.bytes": 65536, "cache.hot.bytes": 32 << 20,
            "kafka.response.memory.bytes": os.environ.get("RESPONSE_MEMORY_BYTES", 64 << 20),
            "broker/jvm.options": "-Dio.netty.leakDetection.level=paranoid -Dio.netty.leakDetection.targetRecords=0"}


def run_test():
    with Cluster(SETTINGS, broker_count=2) as cluster:
        cluster.create_topic("plain", PARTITION_COUNT)
        cluster.create_topic("compacted", PARTITION_COUNT, {"cleanup.policy": "compact,delete", "retention.ms": 300000, "delete.retention.ms": 0,
                                                            "min.compaction.lag.ms": 8000, "max.compaction.lag.ms": 8000})
        deadline = time.monotonic() + DURATION_SECONDS
        committed, received, errors, record_ids = collections.defaultdict(dict), set(), [], itertools.count()
        threading.excepthook = lambda arguments: errors.append(repr(arguments.exc_value))

        def produce_records(index):
            producer = cluster.create_producer({"transactional.id": f"writer-{index}", "linger.ms": 0})
            producer.init_transactions()
            while time.monotonic() < deadline:
                commits, messages = random.random() < 0.6, []
                producer.begin_transaction()
                for _ in range(random.randint(1, 20)):
                    topic, partition = random.choice(PARTITIONS)
                    prefix = b"%c%011d" % (b"C" if commits else b"A", next(record_ids))
                    key = prefix if random.random() < 0.5 else b"shared-%d" % random.randrange(30)
                    producer.produce(topic, prefix + os.urandom(random.choice([1, 1, 100, 1000, 5000, 30000])), key, partition,
                                     on_delivery=lambda error, message: messages.append(message))
                    time.sleep(1 if random.random() < 0.01 else 0.005)
                producer.flush()
                producer.commit_transaction() if commits else producer.abort_transaction()
                for message in messages if commits else []:
                    assert message.offset() >= 0
                    committed[message.topic(), message.partition()][message.offset()] = message.key(), message.value()[:12].decode()

        def consume_records(_):
            while time.monotonic() < deadline:
                consumer = cluster.create_consumer({"fetch.min.bytes": random.choice([1, 300_000, 1 << 20, 20 << 20]), "check.crcs": True,
                                                    "fetch.wait.max.ms": random.choice([30, 500, 2000]), "enable.partition.eof": False,
                                                    "max.partition.fetch.bytes": random.choice([50_000, 1 << 20, 16 << 20]),
                                                    "auto.offset.reset": "error"})
                positions = dict.fromkeys(random.sample(PARTITIONS, random.randint(1, 6)), 0)
                consumer.assign([TopicPartition(*key, 0) for key in positions])
                end_time = time.monotonic() + 8
                while time.monotonic() < end_time:
                    message = consumer.poll(0.1)
                    if message is None:
                        consumer.resume([TopicPartition(*key) for key in positions])
                    elif message.error():
                        print_event(message.error())
                    else:
                        key = message.topic(), message.partition()
                        received.add(("librdkafka", *key, positions[key], message.offset(), message.value()[:12].decode()))
                        positions[key] = message.offset() + 1
                        if random.random() < 0.001:
                            positions[key] = random.randint(0, positions[key])
                            consumer.seek(TopicPartition(*key, positions[key]))
                        elif random.random() < 0.001:
                            consumer.pause([TopicPartition(*key)])

        threads = [threading.Thread(target=target, args=(index,)) for target in (produce_records, consume_records) for index in range(4)]
        for thread in threads:
            thread.start()
        class_path = subprocess.check_output([DIRECTORY / "../kafka-peer/kafka-peer", "classpath"], text=True).strip()
        java = os.readlink(f"/proc/{cluster.find_process_id('broker-0')}/exe")
        output_path = cluster.directory / "java-records"
        process = subprocess.Popen([java, "-Xmx512m", "-XX:+UseSerialGC", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                                    "-cp", class_path, DIRECTORY / "ColdConsumers.java",
                                    cluster.get_client_config()["bootstrap.servers"], str(PARTITION_COUNT), str(DURATION_SECONDS - 5)],
                                   stdout=output_path.open("w"))
        while time.monotonic() < deadline - 20 and not IS_CONTROL:
            time.sleep(3)
            has_outage = random.random() < 0.25
            if has_outage:
                cluster.run_command("fault", "object-service", "--unavailable", "true").check_returncode()
            cluster.run_command("move", *random.choice(PARTITIONS), random.randrange(2))
            if has_outage:
                cluster.run_command("fault", "object-service", "--unavailable", "false").check_returncode()
        if not IS_CONTROL:
            cluster.send_signal("broker-1", signal.SIGKILL)
        for thread in threads:
            thread.join()
        assert process.wait() == 0 and not errors, errors
        for line in set(output_path.open()):
            topic, partition, position, offset, prefix = line.split()
            received.add(("java", topic, int(partition), int(position), int(offset), prefix))
        required = {key: sorted(records if key[0] == "plain" else {records[offset][0]: offset for offset in sorted(records)}.values())
                    for key, records in committed.items()}
        violations = []
        for item in received:
            _, topic, partition, position, offset, prefix = item
            offsets = required[topic, partition]
            if offset < position or committed[topic, partition].get(offset, (0, 0))[1] != prefix:
                violations.append(("unexpected", item))
            elif bisect.bisect_left(offsets, position) != bisect.bisect_left(offsets, offset):
                violations.append(("skipped", item))
        if not wait_until(lambda: cluster.sum_metrics("tidelog_kafka_buffered_bytes") == 0, 15):
            violations.append(("buffered_bytes", cluster.sum_metrics("tidelog_kafka_buffered_bytes")))
        violations += [line for broker in cluster.list_brokers() for line in cluster.read_log(broker).splitlines()
                       if "LEAK:" in line or "IllegalReferenceCount" in line]
        print_event(f"committed_count={sum(map(len, committed.values()))}, received={collections.Counter(item[:2] for item in received)},",
                    f"cold_bytes={cluster.sum_metrics('tidelog_history_delivered_bytes_total')}, pass_count={cluster.count_jobs('KeyCompaction')}")
        print_event(collections.Counter(line[24:130] for line in cluster.read_log("broker-0").splitlines() if "ERROR" in line or "WARN" in line).most_common(8))
        return bool(violations), f"violation_count={len(violations)}: {violations[:10]}"


run_scenario(run_test)
