#!/usr/bin/env python3
"""Runs Connect, MirrorMaker's source connector, Streams and a KIP-848 copier through faults for LOAD_SECONDS, and checks their output."""
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
import urllib.request
from collections import Counter, defaultdict

from confluent_kafka import Consumer, Producer, TopicPartition
from pipeline_support import *

SOURCE_NAMES = ("poll", "interval")
FREEZES_HOSTS = "--freeze" in sys.argv


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    java, commands, processes = create_java_command(directory), {}, {}

    def start_process(name):
        processes[name] = subprocess.Popen(java + commands[name], stdout=open(directory / f"{name}.log", "a"), stderr=subprocess.STDOUT)

    def call_connect(method, path, body=None):
        for rest_port in (port + 980, port + 981):
            try:
                request = urllib.request.Request(f"http://127.0.0.1:{rest_port}{path}", body and json.dumps(body).encode(),
                                                 {"Content-Type": "application/json"}, method=method)
                return json.loads(HTTP_OPENER.open(request, timeout=5).read() or "true")
            except OSError:
                pass

    def restart_failed_clients():
        for name, process in list(processes.items()):
            if process.poll() is not None:
                print_line(f"CLIENT_EXIT {name} exit_code={process.returncode}")
                start_process(name)
        for name, connector in (call_connect("GET", "/connectors?expand=status") or {}).items():
            for task in connector["status"]["tasks"] + [connector["status"]["connector"]]:
                if task["state"] == "FAILED":
                    print_line(f"TASK_FAILED {name} {[line[:250] for line in task['trace'].splitlines() if not line[:1].isspace()]}")
                    call_connect("POST", f"/connectors/{name}/restart?includeTasks=true&onlyFailed=true")

    with Cluster(launcher, port, directory / "cluster", *SMALL_CLUSTER_ARGUMENTS, *FAST_MAINTENANCE_ARGUMENTS,
                 "--set=log.cleaner.max.compaction.lag.ms=5000", "--set=log.cleaner.delete.retention.ms=60000",
                 *["--set=watchdog.enabled=false"] * FREEZES_HOSTS) as cluster:
        try:
            for topic in ("input", "copy", "output-classic", "output-streams"):
                cluster.create_topic(topic, 6)
            for index in range(2):
                settings = {"bootstrap.servers": cluster.bootstrap, "group.id": "connect", "exactly.once.source.support": "enabled",
                            "listeners": f"http://127.0.0.1:{port + 980 + index}", "plugin.discovery": "service_load",
                            "offset.flush.interval.ms": 1000, "scheduled.rebalance.max.delay.ms": 3000}
                settings |= {f"{kind}.converter": "org.apache.kafka.connect.storage.StringConverter" for kind in ("key", "value")}
                settings |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ("config", "offset", "status")}
                (directory / f"worker-{index}.properties").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
                commands[f"worker-{index}"] = ["org.apache.kafka.connect.cli.ConnectDistributed", directory / f"worker-{index}.properties"]
                source = SCRIPT_DIRECTORY / "PipelineClients.java"
                commands[f"copier-{index}"] = [source, "copier", cluster.bootstrap, f"copier-{index}"]
                for protocol in ("classic", "streams"):
                    commands[f"{protocol}-{index}"] = [source, "streams", cluster.bootstrap, protocol, directory / f"state-{protocol}-{index}"]
            client_names = list(commands)
            if not is_control:
                commands["mover"] = [source, "mover", cluster.bootstrap]
            for name in commands:
                start_process(name)
            connectors = {"mirror": {"connector.class": "org.apache.kafka.connect.mirror.MirrorSourceConnector", "topics": "copy", "tasks.max": 2,
                                     "source.cluster.alias": "a", "target.cluster.alias": "b", "source.cluster.bootstrap.servers": cluster.bootstrap,
                                     "target.cluster.bootstrap.servers": cluster.bootstrap, "source.consumer.isolation.level": "read_committed",
                                     "sync.topic.acls.enabled": False,
                                     **{f"{kind}.converter": "org.apache.kafka.connect.converters.ByteArrayConverter" for kind in ("key", "value")}}}
            for name in SOURCE_NAMES:
                cluster.create_topic(name, 1)
                connectors[name] = {"connector.class": "FileStreamSource", "file": str(directory / "source.txt"), "topic": name,
                                    "exactly.once.support": "required", "transaction.boundary": name}
                connectors[f"sink-{name}"] = {"connector.class": "FileStreamSink", "file": str(directory / f"sink-{name}.txt"), "topics": name,
                                              "consumer.override.isolation.level": "read_committed",
                                              "consumer.override.group.protocol": "consumer" if name == "poll" else "classic"}
            source_file = open(directory / "source.txt", "w", buffering=1)
            for name, config in connectors.items():
                assert wait_until(lambda: call_connect("PUT", f"/connectors/{name}/config", config), 60), f"Connector {name} was not created"
            stopped, sent_counts, violations = threading.Event(), Counter(), []
            producer = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "log_level": 0})

            def produce_input():
                while not stopped.wait(0.1):
                    for _ in range(20):
                        key = str(int(3000 ** random.random()))
                        sent_counts[key] += 1
                        producer.produce("input", str(sent_counts[key]), key, on_delivery=lambda error, _: error and violations.append(str(error)))
                        source_file.write(f"{sent_counts.total()}\n")
                    producer.poll(0)

            thread = threading.Thread(target=produce_input, daemon=True)
            thread.start()
            deadline, faults = time.monotonic() + int(os.environ.get("LOAD_SECONDS", 240)), []
            while time.monotonic() < deadline:
                time.sleep(6)
                restart_failed_clients()
                if is_control:
                    continue
                faults = faults or random.sample(["kill", "kill", "pause", "pause", "resize", "kill-client", "kill-client", "pause-client", "reconfigure",
                                                  "controller-0", "volume-service-0", "object-service-0", "kill-all"], 13)
                fault, broker_id, client = faults.pop(), random.randrange(3), random.choice(client_names)
                if FREEZES_HOSTS and (fault.endswith("-0") or fault == "kill-all"):
                    fault = "pause"
                print_line(f"{time.strftime('%T')} fault={fault} broker_id={broker_id} client={client}")
                if fault in ("kill", "kill-all"):
                    for node_id in range(3) if fault == "kill-all" else [broker_id]:
                        cluster.send_signal(f"broker-{node_id}", signal.SIGKILL)
                    time.sleep(1)
                    cluster.run_command("up", "--detach")
                elif fault == "resize":
                    print_line([cluster.run_command("scale", count).returncode for count in (4, 2, 3)])
                elif fault == "kill-client":
                    processes[client].kill()
                    processes[client].wait()
                    shutil.rmtree(directory / f"state-{client}", ignore_errors=True)
                    start_process(client)
                elif fault == "pause-client":
                    processes[client].send_signal(signal.SIGSTOP)
                    threading.Timer(random.choice((15, 50)), processes[client].send_signal, [signal.SIGCONT]).start()
                elif fault == "reconfigure":
                    for name, config in connectors.items():
                        call_connect("PUT", f"/connectors/{name}/config", config | {"batch.size": random.randrange(100, 2000)} | ({"tasks.max": random.randrange(1, 5)} if name == "mirror" else {}))
                else:
                    node = f"broker-{broker_id}" if fault == "pause" else fault
                    cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(random.uniform(1, 25 if FREEZES_HOSTS else 7))
                    cluster.send_signal(node, signal.SIGCONT)
            if mover := processes.pop("mover", None):
                mover.kill()
            stopped.set()
            thread.join()
            assert producer.flush(60) == 0, "The input was not acknowledged"
            total_count = sent_counts.total()
            partition_counts = dict.fromkeys(("input", "copy", "a.copy", "output-classic", "output-streams"), 6) | dict.fromkeys(SOURCE_NAMES, 1)
            consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "checker", "enable.auto.commit": False, "log_level": 0})
            consumer.assign([TopicPartition(topic, index, 0) for topic, count in partition_counts.items() for index in range(count)])
            sequences, deadline = defaultdict(Counter), time.monotonic() + 120

            def count_missing_records():
                missing = {topic: total_count - sequences[topic].total() for topic in partition_counts}
                for name in SOURCE_NAMES:
                    missing[f"sink-{name}"] = len(set(map(str, range(1, total_count + 1))) - set((directory / f"sink-{name}.txt").read_text().split()))
                return {name: count for name, count in missing.items() if count > 0}

            line_count = total_count
            while time.monotonic() < deadline:
                # Connect ends a transaction with the boundary "interval" only after a further record.
                source_file.write(f"{(line_count := line_count + 1)}\n")
                messages = [message for message in consumer.consume(200000, 3) if not message.error()]
                for message in messages:
                    expected = sequences[message.topic()][message.key()] + 1
                    if message.value().decode() not in (str(expected), f"{expected}:{expected}:1"):
                        violations.append(f"{message.topic()}-{message.partition()}@{message.offset()} key={message.key()} value={message.value()} expected={expected}")
                    sequences[message.topic()][message.key()] = int(message.value().split(b":")[0])
                restart_failed_clients()
                if len(messages) < 10 and not count_missing_records():
                    break
            summary = f"input_count={total_count} missing={count_missing_records()} violations={Counter(text.split('@')[0] for text in violations)} {violations[:10]}"
            return (1 if violations or count_missing_records() else 0), summary
        finally:
            for process in processes.values():
                process.kill()


run_script(run_scenario)
