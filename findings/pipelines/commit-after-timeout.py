#!/usr/bin/env python3
"""Lets a transaction of Streams time out just before its commit. --control commits in time. --kafka runs the trigger on Apache Kafka."""
from confluent_kafka import Producer
from pipeline_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory) as cluster:
        for topic in ("input", "output"):
            cluster.create_topic(topic, 1)
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        producer.produce("input", "value")
        producer.flush()
        # Kafka checks the timeout of 10 s only every 10 s.
        stall_ms = 2000 if is_control else 23000
        lines = subprocess.run(create_java_command(directory) + [SCRIPT_DIRECTORY / "AfterTimeout.java", cluster.bootstrap, str(stall_ms)],
                               stdout=subprocess.PIPE, stderr=open(directory / "client.log", "w"), text=True, timeout=120).stdout.splitlines()
        return (0 if "streams: succeeded" in lines else 1 if "streams: InvalidTxnStateException" in lines else 2), str(sorted(lines))


run_script(run_scenario)
