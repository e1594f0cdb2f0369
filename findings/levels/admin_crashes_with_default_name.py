#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A librdkafka admin client lists all of a group's offsets before and after its coordinator moves.
# It sets only client.software.version, to 3.1.0, or to 1.1.0 with --control.
import multiprocessing
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent / "../acceptance"))
from admin_crashes_after_move import list_offsets_twice, move_coordinators
from support import IS_CONTROL, Cluster, Consumer, TopicPartition, run_scenario


def list_offsets_across_move():
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(2)
    with Cluster(broker_count=2) as cluster:
        cluster.create_topic("events")
        consumer = Consumer({**cluster.get_client_config(), "group.id": "group"})
        consumer.commit(offsets=[TopicPartition("events", 0, 10)], asynchronous=False)
        consumer.close()
        config = {**cluster.get_client_config(), "client.software.version": "1.1.0" if IS_CONTROL else "3.1.0"}
        process = context.Process(target=list_offsets_twice, args=(config, None, barrier))
        process.start()
        try:
            barrier.wait(60)
            move_coordinators(cluster)
            barrier.wait(60)
            process.join(60)
            exit_code = process.exitcode
        finally:
            process.kill()
    if exit_code not in (0, -signal.SIGSEGV):
        raise RuntimeError(f"The admin process failed: exit_code={exit_code}")
    return exit_code != 0, f"the admin process ended with exit_code={exit_code}"


if __name__ == "__main__":
    run_scenario(list_offsets_across_move)
