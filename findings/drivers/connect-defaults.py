#!/usr/bin/env python3
"""Runs three Connect workers with default timeouts through the steps of version-matrix.py. --exactly-once enables exactly-once sources.

They run file sources, file sinks and MirrorMaker's source connector. No task may fail, no record may be missing, and no output may pause for 90 s.
"""
import importlib
import json
import threading
import urllib.request
from collections import Counter, defaultdict

matrix = importlib.import_module("version-matrix")
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from pipeline_support import *

WORKER_COUNT, FILE_TOPICS, MAX_PAUSE_SECONDS = 3, ("file-0", "file-1", "file-2"), 90


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    java, processes, exactly_once = create_java_command(directory, "info"), [], "--exactly-once" in sys.argv
    steps = os.environ.get("MATRIX_STEPS", "scale:6 sleep:8 scale:3 kill:0 up move:10:2 pause:1 sleep:10 kill:1 up kill:2 up restart kill:0:1:2 up").split()

    def call_connect(method, path, body=None):
        try:
            request = urllib.request.Request(f"http://127.0.0.1:{port + 980}{path}", body and json.dumps(body).encode(), {"Content-Type": "application/json"}, method=method)
            return json.loads(HTTP_OPENER.open(request, timeout=20).read())
        except OSError:
            return None

    with start_cluster(launcher, port, directory, *FAST_MAINTENANCE_ARGUMENTS, *os.environ.get("MATRIX_SETTINGS", "").split()) as cluster:
        try:
            admin, partition_counts = cluster.create_admin(), {"input": 6, "a.input": 6} | dict.fromkeys(FILE_TOPICS, 1)
            for future in admin.create_topics([NewTopic(topic, count, 3) for topic, count in partition_counts.items()]).values():
                future.result()
            for index in range(WORKER_COUNT):
                settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "connect", "listeners": f"http://127.0.0.1:{port + 980 + index}",
                            "plugin.discovery": "service_load", "exactly.once.source.support": "enabled" if exactly_once else "disabled"}
                settings |= {f"{kind}.converter": "org.apache.kafka.connect.storage.StringConverter" for kind in ("key", "value")}
                settings |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ("config", "offset", "status")}
                (directory / f"worker-{index}.properties").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
                processes.append(subprocess.Popen([*java, "org.apache.kafka.connect.cli.ConnectDistributed", directory / f"worker-{index}.properties"],
                                                  stdout=open(directory / f"worker-{index}.log", "w"), stderr=subprocess.STDOUT))
            connectors = {"mirror": {"connector.class": "org.apache.kafka.connect.mirror.MirrorSourceConnector", "topics": "input", "tasks.max": 3,
                                     "source.cluster.alias": "a", "target.cluster.alias": "b", "source.cluster.bootstrap.servers": cluster.bootstrap,
                                     "target.cluster.bootstrap.servers": cluster.bootstrap,
                                     **{f"{kind}.converter": "org.apache.kafka.connect.converters.ByteArrayConverter" for kind in ("key", "value")}}}
            for topic in FILE_TOPICS:
                connectors[topic] = {"connector.class": "FileStreamSource", "file": str(directory / "source.txt"), "topic": topic}
                connectors[f"sink-{topic}"] = {"connector.class": "FileStreamSink", "file": str(directory / f"sink-{topic}"), "topics": topic}
            source_file, sink_files = open(directory / "source.txt", "w", buffering=1), [open(directory / f"sink-{topic}", "a+b") for topic in FILE_TOPICS]
            for name, config in connectors.items():
                assert wait_until(lambda: call_connect("PUT", f"/connectors/{name}/config", config), 90), f"Connector {name} was not created"
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})
            consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "checker", "enable.auto.commit": False, "log_level": 0})
            consumer.assign([TopicPartition(topic, index, 0) for topic, count in partition_counts.items() for index in range(count)])
            stopped, sent_values, counts_by_output, last_times, pauses_seconds = threading.Event(), set(), defaultdict(Counter), {}, Counter()

            def record_value(output, partition, value):
                counts_by_output[output][int(value)] += 1
                pauses_seconds[output] = max(pauses_seconds[output], round(time.monotonic() - last_times.get((output, partition), time.monotonic())))
                last_times[output, partition] = time.monotonic()

            def exchange_records():
                while True:
                    for value in [] if stopped.is_set() else range(len(sent_values), len(sent_values) + 10):
                        sent_values.add(value)
                        producer.produce("input", str(value), str(value) if value % 2 else None)
                        source_file.write(f"{value}\n")
                    producer.poll(0)
                    for message in consumer.consume(100000, 0.2):
                        if not message.error():
                            record_value(message.topic(), message.partition(), message.value())
                    for sink_file in sink_files:
                        while (line := sink_file.readline()).endswith(b"\n"):
                            record_value(Path(sink_file.name).name, 0, line)
                        sink_file.seek(-len(line), os.SEEK_CUR)

            def count_missing_records():
                return +Counter({output: len(sent_values - set(counts_by_output[output])) for output in [*partition_counts, *(f"sink-{topic}" for topic in FILE_TOPICS)]})

            threading.Thread(target=exchange_records, daemon=True).start()
            assert wait_until(lambda: len(last_times) == sum(partition_counts.values()) + len(sink_files), 120), "An output has not started"
            for step in ["sleep:30"] if is_control else steps:
                matrix.run_step(cluster, step)
                print_line(f"max_pause_seconds={max(pauses_seconds.values())}")
            time.sleep(10)
            stopped.set()
            wait_until(lambda: not count_missing_records(), 340, 2)
            failures = [task["trace"][:300] for connector in call_connect("GET", "/connectors?expand=status").values()
                        for task in [*connector["status"]["tasks"], connector["status"]["connector"]] if task["state"] == "FAILED"]
            failures += [f"exit_code={process.returncode}" for process in processes if process.poll() is not None]
            duplicates = +Counter({output: counts.total() - len(counts) for output, counts in counts_by_output.items()})
            failed = failures or count_missing_records() or max(pauses_seconds.values()) > MAX_PAUSE_SECONDS or (exactly_once and duplicates.keys() & partition_counts.keys())
            return int(bool(failed)), (f"input_count={len(sent_values)} missing={dict(count_missing_records())} duplicates={dict(duplicates)} "
                                       f"pauses_seconds={dict(pauses_seconds)} failures={failures}")
        finally:
            for process in processes:
                process.kill()


run_script(run_scenario)
