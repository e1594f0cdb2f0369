#!/usr/bin/env python3
"""Runs check-copy for a half-copied topic while the Kafka broker pauses for 15 s. --control leaves the pause out."""
import signal
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from migration_support import *


def has_source_reader(process_id):
    """Returns whether a descendant of process_id is the console consumer that reads from Kafka."""
    try:
        return "--max-messages" in Path(f"/proc/{process_id}/cmdline").read_text() or any(
            map(has_source_reader, Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()))
    except OSError:
        return False


def run_scenario(launcher, port, directory, is_control):
    with start_migration(launcher, port, directory) as migration:
        config = {"bootstrap.servers": migration.source_bootstrap, "log_level": 0}
        admin, producer = AdminClient(config), Producer(config | {"enable.idempotence": True})
        admin.create_topics([NewTopic("events", 1, 1)])["events"].result()

        def send_records():
            for index in range(100):
                producer.produce("events", str(index))
            assert producer.flush(30) == 0, "The input was not acknowledged"

        send_records()
        mirror = migration.start_mirror()
        assert wait_until(lambda: migration.run_command("check-copy", "events").returncode == 0, 180), "The first 100 records were not copied"
        mirror.kill()
        mirror.wait()
        send_records()
        check = subprocess.Popen(["check-copy", "events"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        if not is_control:
            assert wait_until(lambda: has_source_reader(check.pid), 90, 0.02), "check-copy started no console consumer for Kafka"
            broker_process_id = int((directory / "kafka/node-1.pid").read_text())
            os.kill(broker_process_id, signal.SIGSTOP)
            time.sleep(15)
            os.kill(broker_process_id, signal.SIGCONT)
        output = check.communicate(timeout=120)[0]
        copied_count = sum(1 for _ in read_topic(migration.cluster.bootstrap, "events", 1))
        return int(check.returncode == 0), f"copied_count={copied_count} of 200, exit_code={check.returncode}, last_line={output.splitlines()[-1]!r}"


run_script(run_scenario)
