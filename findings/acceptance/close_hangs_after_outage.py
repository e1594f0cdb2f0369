#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# librdkafka consumers do not poll during an outage that exceeds their session timeout. Their topic then gets more partitions,
# except with --control, and they call close() during another restart of the broker.
import multiprocessing
import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../history"))
from confluent_kafka.admin import NewPartitions
from support import IS_CONTROL, Cluster, Consumer, run_scenario

PROCESS_COUNT, CONSUMERS_PER_PROCESS = 6, 20


def consume_and_close(config, process_index, barrier):
    consumers = [Consumer({**config, "group.id": f"group-{process_index}-{index}", "enable.auto.commit": False, "session.timeout.ms": 6000,
                           "heartbeat.interval.ms": 1000, "topic.metadata.refresh.interval.ms": 2000}) for index in range(CONSUMERS_PER_PROCESS)]
    for consumer in consumers:
        consumer.subscribe(["events"])
    while not all([consumer.poll(0.005) or consumer.assignment() for consumer in consumers]):
        pass
    barrier.wait(60)
    barrier.wait(200)
    for consumer in consumers:
        consumer.close()
    os._exit(0)


def close_consumers():
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(PROCESS_COUNT + 1)
    with Cluster() as cluster:
        cluster.create_topic("events", 2)
        processes = [context.Process(target=consume_and_close, args=(cluster.get_client_config(), index, barrier)) for index in range(PROCESS_COUNT)]
        try:
            for process in processes:
                process.start()
            barrier.wait(60)
            time.sleep(3)
            cluster.send_signal("broker-0", signal.SIGKILL)
            time.sleep(9)
            cluster.run_command("restart", "broker", 0).check_returncode()
            if not IS_CONTROL:
                cluster.admin.create_partitions([NewPartitions("events", 4)])["events"].result()
            time.sleep(10)
            cluster.send_signal("broker-0", signal.SIGKILL)
            time.sleep(1)
            barrier.wait(60)
            cluster.run_command("restart", "broker", 0).check_returncode()
            deadline = time.monotonic() + 95
            for process in processes:
                process.join(max(0, deadline - time.monotonic()))
            exit_codes = [process.exitcode for process in processes]
        finally:
            for process in processes:
                process.kill()
    if any(exit_codes):
        raise RuntimeError(f"A consumer process failed: exit_codes={exit_codes}")
    return None in exit_codes, f"close() is blocked in {exit_codes.count(None)} of {PROCESS_COUNT} processes after 95 s"


if __name__ == "__main__":
    run_scenario(close_consumers)
