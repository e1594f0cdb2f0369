# lastrun-1: Kills the coordinator of static librdkafka members for longer than their session timeout,
# between two of their polls. With --control, the session timeout exceeds the outage.
import time

from confluent_kafka import Consumer, libversion
from support import TOPIC, create_client_config, run_reproduction, start_cluster, wait_until


def restart_coordinator(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, broker_count=1)
    config, errors = create_client_config(cluster), {}
    consumers = [Consumer({**config, "group.id": f"group-{index}", "group.instance.id": "only", "session.timeout.ms": 45000 if is_control else 10000})
                 for index in range(12)]

    def poll_consumers():
        """Returns whether each consumer has partitions or a fatal error."""
        for index, consumer in enumerate(consumers):
            if index not in errors and (message := consumer.poll(0)) is not None and "Fatal" in str(message.error()):
                errors[index] = message.error().str()
        return all(index in errors or consumer.assignment() for index, consumer in enumerate(consumers))

    for consumer in consumers:
        consumer.subscribe([TOPIC], on_revoke=lambda *_: None)
    wait_until(poll_consumers, 60, "the first assignments")
    wait_until(lambda: poll_consumers() and False, 1)
    cluster.kill_node("broker-0")
    time.sleep(10)
    cluster.start_nodes(["broker-0"])
    time.sleep(7)
    wait_until(lambda: poll_consumers() and False, 2)
    wait_until(lambda: poll_consumers() or errors, 60, "the assignments after the outage")
    return bool(errors), f"{len(errors)} of {len(consumers)} static members of librdkafka {libversion()[0]} ended: {set(errors.values()) or 'no error'}"


run_reproduction(restart_coordinator)
