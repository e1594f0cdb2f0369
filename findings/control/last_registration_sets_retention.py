#!/usr/bin/python3
"""One outdated settings file still shortens the retention if the brokers were down for over 5 minutes.

Three brokers have log.retention.hours=720, and are killed. After 315 s, the one that is still registered starts first, with 24 hours.
The others stay down for 20 s more. With --control, the outage lasts 15 s. The history and flush settings only shorten the wait for retention.
"""
import signal
import subprocess
import time

from control_support import BUG, HOLDS, UNKNOWN, AdminConnection, Cluster, run_script
from confluent_kafka import Consumer, Producer, TopicPartition

SETTINGS = {"log.retention.hours": 720, "flush.interval.ms": 2000, "history.index.interval.ms": 5000, "history.poll.interval.ms": 1000}


def check_retention(launcher, port, directory, control):
    with Cluster(launcher, port, directory, SETTINGS, controller_count=1) as cluster:
        AdminConnection(cluster.broker_addresses[0]).create_topics(["events"])
        producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
        for _ in range(100):
            producer.produce("events", b"value", timestamp=int(time.time() - 2 * 86400) * 1000)
        if producer.flush(20):
            return UNKNOWN, "the records were not stored"
        time.sleep(5)
        for broker_id in range(3):
            cluster.send_signal(f"broker-{broker_id}", signal.SIGKILL)
            time.sleep(2)
        time.sleep(15 if control else 315)
        settings_text = (cluster.directory / "nodes/broker-2/node.properties").read_text()
        outdated_path = cluster.root / "outdated.properties"
        outdated_path.write_text(settings_text.replace("log.retention.hours=720", "log.retention.hours=24"))
        with open(cluster.root / "outdated.log", "w") as log_file:
            process = subprocess.Popen([launcher, "broker", "--config", outdated_path], stdout=log_file, stderr=log_file)
        try:
            time.sleep(20)
            consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": "probe", "log_level": 0})
            start_offset, end_offset = consumer.get_watermark_offsets(TopicPartition("events", 0), 20)
            if process.poll() is not None:
                return UNKNOWN, "the broker with the outdated file exited"
        finally:
            process.kill()
        return BUG if start_offset else HOLDS, f"{start_offset} of {end_offset} records aged 48 hours were deleted"


run_script(check_retention)
