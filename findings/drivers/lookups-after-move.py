#!/usr/bin/env python3
"""drivers-3: after one move, some lookups and admin calls of an existing librdkafka client keep failing.

Each client has default settings, and repeats one call twice a second. RDKAFKA_CLIENTS lists VERSION=LIBRARY_DIRECTORY.
--drain drains the owner instead of the move. OBSERVATION_SECONDS is the time after it.
"""
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ElectionType
from confluent_kafka.admin import NewTopic
from pipeline_support import *

TOPIC, GROUP, MAX_FAILURE_SECONDS = "events", "readers", 15
CALLS = ("watermarks", "offsets_for_times", "committed", "list_offsets", "delete_records", "describe_groups", "alter_offsets")


def move_partitions(cluster, leader_id):
    """Moves every partition and coordinator. On Kafka, the replicas stay the same."""
    admin = cluster.create_admin()
    metadata = admin.list_topics(timeout=20)
    broker_ids = [leader_id, *(metadata.brokers.keys() - {leader_id} if "--kafka" in sys.argv else [])]
    replicas = wire.encode_compact_array([struct.pack(">i", broker_id) for broker_id in broker_ids])
    topics = [wire.encode_compact_string(name) + wire.encode_compact_array([struct.pack(">i", index) + replicas + b"\0" for index in topic.partitions]) + b"\0"
              for name, topic in metadata.topics.items()]
    with wire.KafkaConnection(cluster.port) as connection:
        connection.call_api(45, 0, struct.pack(">i", 10000) + wire.encode_compact_array(topics) + b"\0", flexible=True)
    if "--kafka" in sys.argv:
        admin.elect_leaders(ElectionType.PREFERRED).result()
    assert wait_until(lambda: all(set(cluster.get_leader_ids(name).values()) == {leader_id} for name in metadata.topics), 30), "A partition has not moved"


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["gcc", "-o", directory / "lookup_client", Path(__file__).with_name("lookup_client.c"), f"-I{sys.prefix}/include", "-l:librdkafka.so.1"], check=True)
    libraries = dict(entry.split("=") for entry in os.environ.get("RDKAFKA_CLIENTS", f"2.14={sys.prefix}/lib").split())
    with start_cluster(launcher, port, directory) as cluster:
        admin, processes, failures = cluster.create_admin(), {}, []
        admin.create_topics([NewTopic(TOPIC, 1)])[TOPIC].result()
        time.sleep(2)
        consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": GROUP, "log_level": 0})
        with contextlib.suppress(Exception):
            consumer.committed([TopicPartition(TOPIC, 0)], 20)
        time.sleep(3)
        consumer.commit(offsets=[TopicPartition(TOPIC, 0, 0)], asynchronous=False)
        move_partitions(cluster, 2)
        try:
            for version, library_directory in libraries.items():
                for call in CALLS:
                    name = f"{version}-{call}"
                    processes[name] = subprocess.Popen([directory / "lookup_client", cluster.bootstrap, TOPIC, GROUP, call], env={"LD_LIBRARY_PATH": library_directory},
                                                       cwd=directory, stdout=open(directory / f"{name}.out", "w"), stderr=open(directory / f"{name}.log", "w"))
            time.sleep(8)
            for name, process in list(processes.items()):
                if process.poll() == 0:
                    del processes[name]
                else:
                    assert "NO_ERROR" in (directory / f"{name}.out").read_text(), f"{name} failed before the move"
            if "--drain" in sys.argv and not is_control:
                assert cluster.run_command("drain", 2).returncode == 0, "The drain failed"
            elif not is_control:
                move_partitions(cluster, 1)
            move_time = time.time()
            time.sleep(int(os.environ.get("OBSERVATION_SECONDS", 30)))
            for name, process in processes.items():
                rows = [line.split() for line in (directory / f"{name}.out").read_text().splitlines()]
                errors = [(int(row[0]), row[1]) for row in rows if row[1] != "NO_ERROR"]
                if process.poll() is not None:
                    failures.append(f"{name}: exit_code={process.returncode}")
                elif time.time() - int(rows[-1][0]) > MAX_FAILURE_SECONDS:
                    failures.append(f"{name}: the call does not return")
                elif errors and errors[-1][0] - move_time > MAX_FAILURE_SECONDS:
                    failures.append(f"{name}: {dict(Counter(error for _, error in errors))} for {errors[-1][0] - move_time:.0f} s, last result {rows[-1][1]}")
        finally:
            for process in processes.values():
                process.kill()
        return int(bool(failures)), "\n    ".join([f"{len(failures)} of {len(processes)} clients failed for over {MAX_FAILURE_SECONDS} s", *failures])


run_script(run_scenario)
