#!/usr/bin/python3
"""Checks concurrent administrative changes, records and LogAppendTime through kills and pauses of controllers and brokers.

With OLD_LAUNCHER, the cluster starts on that release and is upgraded node by node under the load. --control leaves the faults out.
"""
import os
import random
import signal
import threading
import time
from collections import Counter
from itertools import count

from control_support import APPEND, BUG, HOLDS, AdminConnection, Cluster, run_script
from confluent_kafka import Consumer, Producer, TopicPartition

LIST_KEY = "leader.replication.throttled.replicas"
TOPIC_ALREADY_EXISTS, UNKNOWN_TOPIC = 36, 3


def check_history(launcher, port, directory, control):
    settings = {"flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}
    with Cluster(os.environ.get("OLD_LAUNCHER", launcher), port, directory, settings) as cluster:
        addresses = list(cluster.broker_addresses.values())
        admin = AdminConnection(addresses[0])
        lists = [f"list-{index}" for index in range(16)]
        admin.create_topics(lists + ["events"])
        admin.alter_configs(["events"], "message.timestamp.type", "LogAppendTime")
        stopped, upgraded, numbers = threading.Event(), threading.Event(), count()
        outcomes, violations, appended, existence, acknowledged = Counter(), [], [], {}, {}

        def send_changes():
            connections = [AdminConnection(address, 8) for address in addresses]
            while not stopped.wait(0.1):
                connection, number, is_checked = random.choice(connections), next(numbers), upgraded.is_set()
                try:
                    topic, element = random.choice(lists), f"{number}:0"
                    result = connection.alter_configs([topic], LIST_KEY, element, APPEND)[0]
                    outcomes["append", result[0], result[1][:50]] += 1
                    if result[0] == 0 and is_checked:
                        appended.append((topic, element))
                    topic = f"topic-{number}"
                    result = connection.create_topics([topic])[0]
                    outcomes["create", result[0], result[1][:5 if result[0] == TOPIC_ALREADY_EXISTS else 50]] += 1
                    if result[0] == 0 and number % 4:
                        result = connection.delete_topics([topic])[0]
                        outcomes["delete", result[0]] += 1
                    if result[0] == 0:
                        existence[topic] = number % 4 == 0
                    elif result[0] in (TOPIC_ALREADY_EXISTS, UNKNOWN_TOPIC):
                        violations.append((topic, result))
                except OSError:
                    outcomes["disconnected"] += 1

        def send_records():
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})

            def record_delivery(error, message):
                if error or not float(message.value()) - 0.3 < message.timestamp()[1] / 1000 < time.time() + 0.3:
                    violations.append(("delivery", error, message.value(), message.timestamp(), time.time()))
                if not error:
                    acknowledged[message.offset()] = message.value()

            while not stopped.wait(0.02):
                producer.produce("events", str(time.time()), on_delivery=record_delivery)
                producer.poll(0)
            producer.flush(40)

        threads = [threading.Thread(target=target) for target in [send_records] + [send_changes] * 8]
        for thread in threads:
            thread.start()
        if cluster.launcher != launcher:
            cluster.launcher = launcher
            for role in ("controller", "broker", "volume-service", "object-service"):
                cluster.require_command("restart", role, "--all")
                time.sleep(5)
                process_id = (cluster.directory / "nodes" / f"{role}-0" / "pid").read_text().split()[0]
                with open(f"/proc/{process_id}/cmdline") as command_line:
                    assert os.path.dirname(launcher) in command_line.read(), f"{role}-0 still runs the previous release"
        upgraded.set()
        deadline = time.monotonic() + 120
        while time.monotonic() < deadline:
            time.sleep(2)
            if control:
                continue
            leader, broker = f"controller-{cluster.find_leader_id()}", f"broker-{random.randrange(3)}"
            names = random.choice([[leader], [leader], [broker], [leader, broker], [f"controller-{index}" for index in range(3)]])
            signal_number = random.choice([signal.SIGKILL, signal.SIGSTOP])
            print(time.time(), names, signal_number.name, flush=True)
            for name in names:
                cluster.send_signal(name, signal_number)
            time.sleep(random.uniform(0.5, 5))
            for name in names:
                cluster.send_signal(name, signal.SIGCONT)
            cluster.require_command("up", "--detach")
        stopped.set()
        for thread in threads:
            thread.join()
        time.sleep(2)
        admin = AdminConnection(addresses[0])
        elements = {topic: set(admin.get_config(topic, LIST_KEY).split(",")) for topic in lists}
        violations += [("lost append", topic, element) for topic, element in appended if element not in elements[topic]]
        violations += [("existence", topic) for topic, exists in existence.items() if bool(admin.get_config(topic, "retention.ms")) != exists]
        consumer, stored = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "probe", "log_level": 0}), {}
        consumer.assign([TopicPartition("events", 0, 0)])
        while messages := consumer.consume(100_000, 6):
            stored |= {message.offset(): message.value() for message in messages}
        violations += [("lost record", offset) for offset, value in acknowledged.items() if stored.get(offset) != value]
        print(outcomes, f"record_count={len(acknowledged)}", *[line[:250] for line in cluster.find_log_lines("ERROR")[:8]], sep="\n")
        return BUG if violations else HOLDS, f"{Counter(violation[0] for violation in violations)} {violations[:3]} {violations[-3:]}"


run_script(check_history)
