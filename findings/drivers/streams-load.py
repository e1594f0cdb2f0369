#!/usr/bin/env python3
"""Runs Streams with windows, a stream join, a foreign-key join, a global table and standby replicas through the steps of version-matrix.py.

The further step "replace:INDEX" restarts that instance of each application, and "wipe:INDEX" also deletes its state directory.
An instance must not end by itself. The at-least-once application must be exact too, because its instances stop cleanly.
"""
import importlib
import random
import shutil
import threading
from collections import Counter

matrix = importlib.import_module("version-matrix")
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from pipeline_support import *

EXACTLY_ONCE = ["processing.guarantee=exactly_once_v2"]
APPLICATIONS = {"default": [], "classic": [*EXACTLY_ONCE, "num.standby.replicas=1"], "streams": [*EXACTLY_ONCE, "group.protocol=streams"]}
OUTPUT_NAMES, PARTITION_COUNT = ("windows", "counts", "counts-copy", "foreign", "joined"), 3


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    java, processes, violations = create_java_command(directory, "info"), {}, []
    subprocess.run([java[0] + "c", "-cp", java[-1], "-d", directory, matrix.SOURCE_DIRECTORY / "JoiningStream.java"], check=True)
    java[-1] += f":{directory}"
    names = os.environ.get("APPLICATIONS", " ".join(APPLICATIONS)).split()
    steps = os.environ.get("MATRIX_STEPS", "scale:5 sleep:10 scale:3 kill:0 up replace:0 move:10:2 kill:1 up wipe:1 move:10:2 restart wipe:0 scale:5 scale:2 scale:3").split()
    with start_cluster(launcher, port, directory, *FAST_MAINTENANCE_ARGUMENTS, "--set=log.cleaner.max.compaction.lag.ms=5000",
                       *os.environ.get("MATRIX_SETTINGS", "").split()) as cluster:
        def start_instance(name, index):
            processes[name, index] = subprocess.Popen(
                [*java, "JoiningStream", f"bootstrap.servers={cluster.bootstrap}", f"application.id={name}", f"state.dir={directory}/state-{name}-{index}", *APPLICATIONS[name]],
                stdout=open(directory / f"{name}-{index}.out", "a"), stderr=open(directory / f"{name}-{index}.log", "a"))

        def restart_failed_instances():
            for key, process in list(processes.items()):
                if process.poll() is not None:
                    violations.append(f"{key} had exit_code={process.returncode} before {time.strftime('%T')}")
                    start_instance(*key)

        admin, replication_factor = cluster.create_admin(), 3 if "--kafka" in sys.argv else 1
        topics = ["input", "digits", *(f"{name}-{output}" for name in names for output in OUTPUT_NAMES)]
        for future in admin.create_topics([NewTopic(topic, PARTITION_COUNT, replication_factor, config={
                "cleanup.policy": "delete" if topic.endswith(("input", "joined")) else "compact"}) for topic in topics]).values():
            future.result()
        from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
        entry = ConfigEntry("streams.num.standby.replicas", "1", incremental_operation=AlterConfigOpType.SET)
        for future in admin.incremental_alter_configs([ConfigResource("group", "streams", incremental_configs=[entry])]).values():
            future.result()
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0, "partitioner": "murmur2"})
        stopped, sent_counts = threading.Event(), Counter()
        for digit in "0123456789":
            producer.produce("digits", digit, digit)

        def produce_input():
            while not stopped.wait(0.2):
                for key in (str(int(1000 ** random.random())) for _ in range(10)):
                    sent_counts[key] += 1
                    producer.produce("input", str(sent_counts[key]), key, on_delivery=lambda error, _: error and violations.append(str(error)))
                producer.poll(0)

        def compute_differences():
            totals = {}
            for topic in topics[2:]:
                messages = list(read_topic(cluster.bootstrap, topic, PARTITION_COUNT))
                totals[topic] = sum({message.key(): int(message.value() or 0) for message in messages}.values())
                if topic.endswith("joined"):
                    totals[f"{topic} records"] = len(messages)
            for name, index in processes:
                totals[f"{name}-{index} global table"] = int((directory / f"{name}-{index}.out").read_text().split()[-1])
            return {name: total - sent_counts.total() for name, total in totals.items() if total != sent_counts.total()}

        thread = threading.Thread(target=produce_input, daemon=True)
        thread.start()
        try:
            for name in names:
                for index in range(2):
                    start_instance(name, index)
            time.sleep(10)
            for step in ["sleep:60"] if is_control else steps:
                action, _, index = step.partition(":")
                if action in ("replace", "wipe"):
                    print_line(f"{time.strftime('%T')} {step}")
                    for name in names:
                        processes[name, int(index)].terminate()
                        processes[name, int(index)].wait(120)
                        if action == "wipe":
                            shutil.rmtree(directory / f"state-{name}-{index}")
                        start_instance(name, int(index))
                else:
                    matrix.run_step(cluster, step)
                restart_failed_instances()
            stopped.set()
            thread.join()
            assert producer.flush(60) == 0, "The input was not acknowledged"
            wait_until(lambda: restart_failed_instances() or not compute_differences(), 150, 5)
            differences = compute_differences()
            return int(bool(violations or differences)), f"input_count={sent_counts.total()} differences={differences} violations={violations[:10]}"
        finally:
            for process in processes.values():
                process.kill()


run_script(run_scenario)
