#!/usr/bin/env python3
"""Default group consumers are running when each partition gets its first record, while the cluster grows and shrinks. --control leaves the resize out.

CONSUMERS has one line of "NAME COMMAND" per consumer, which also gets the bootstrap address, the topic and a group. The default is KafkaJS.
STEPS selects other steps, such as "kill:0".
"""
import shlex
import signal
import sys
import threading
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from confluent_kafka import Producer
from pipeline_support import *

PARTITION_COUNT, INTERVAL_SECONDS = 300, 0.1


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    default_line = f"kafkajs node {SOURCE_DIRECTORY}/default_consumer.cjs {SOURCE_DIRECTORY.parent.parent}/.tools/node_modules/kafkajs"
    commands = {name: command for name, *command in map(shlex.split, os.environ.get("CONSUMERS", default_line).splitlines())}
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", PARTITION_COUNT)
        producer, acknowledged_values = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0}), set()

        def send_record(partition, value):
            producer.produce("events", value, partition=partition, on_delivery=lambda error, _: error or acknowledged_values.add(value))
            producer.poll(0)

        def read_values(name):
            return set((directory / f"{name}.out").read_text().split())

        def send_first_records():
            for partition in range(1, PARTITION_COUNT):
                send_record(partition, f"first:{partition}")
                send_record(0, f"steady:{partition}")
                time.sleep(INTERVAL_SECONDS)

        processes = [subprocess.Popen([*command, cluster.bootstrap, "events", name], stdout=open(directory / f"{name}.out", "w"),
                                      stderr=open(directory / f"{name}.log", "w")) for name, command in commands.items()]
        try:
            assert wait_until(lambda: send_record(0, "probe") or all(map(read_values, commands)), 60), "A consumer did not start"
            time.sleep(8)
            sender = threading.Thread(target=send_first_records)
            sender.start()
            for step in [] if is_control else os.environ.get("STEPS", "scale:4 scale:3").split():
                time.sleep(1)
                action, broker_argument = step.split(":")
                print_line(f"{time.strftime('%T')} {step}")
                if action == "kill":
                    cluster.send_signal(f"broker-{broker_argument}", signal.SIGKILL)
                else:
                    assert cluster.run_command("scale", broker_argument).returncode == 0, f"step={step} failed"
            sender.join()
            last_values = set()

            def send_last_records():
                for partition in range(PARTITION_COUNT):
                    send_record(partition, f"last:{partition}")
                    last_values.add(f"last:{partition}")
                producer.flush(30)
                return wait_until(lambda: all(last_values <= read_values(name) for name in commands), 10)

            wait_until(send_last_records, 45)
        finally:
            for process in processes:
                process.kill()
        skipped_counts, has_incomplete = {}, False
        for name in commands:
            values = read_values(name)
            # Only a later record of the same partition proves a skip.
            skipped = sorted(value for value in acknowledged_values - values if value.startswith("first") and value.replace("first", "last") in values)
            steady_count = sum(value.startswith("steady") and "last:0" in values for value in acknowledged_values - values)
            has_incomplete |= not last_values <= values
            skipped_counts[name] = len(skipped) + steady_count
            print_line(f"{name}: skipped_first={len(skipped)} skipped_steady={steady_count} unread_partitions={len(last_values - values)} {skipped[:4]}")
        return 1 if any(skipped_counts.values()) else 2 * has_incomplete, f"skipped_counts={skipped_counts}"


run_script(run_scenario)
