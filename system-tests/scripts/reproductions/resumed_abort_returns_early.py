# epochs-2: librdkafka producers repeat abort_transaction() after its retriable timeout, without faults. With --control, no call times out.
import collections
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException
from support import TOPIC, create_producer, run_reproduction, start_cluster

PRODUCER_COUNT, DURATION_SECONDS = 24, 20


def run_aborts(producer, abort_timeout_seconds):
    producer.init_transactions(30)
    deadline = time.monotonic() + DURATION_SECONDS
    try:
        while time.monotonic() < deadline:
            producer.begin_transaction()
            producer.produce(TOPIC, "aborted", partition=0)
            producer.flush()
            while True:
                try:
                    producer.abort_transaction(abort_timeout_seconds)
                    break
                except KafkaException as error:
                    if not error.args[0].retriable() or time.monotonic() > deadline + 30:
                        raise
    except KafkaException as error:
        if error.args[0].name() != "_STATE":
            raise
        return error.args[0].str()


def count_failed_producers(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, broker_count=1)
    producers = [create_producer(cluster, {"transactional.id": f"writer-{index}"}) for index in range(PRODUCER_COUNT)]
    with ThreadPoolExecutor(PRODUCER_COUNT) as executor:
        errors = collections.Counter(filter(None, executor.map(lambda producer: run_aborts(producer, 30 if is_control else 0.002), producers)))
    return bool(errors), f"{errors.total()} of {PRODUCER_COUNT} producers got _STATE: {dict(errors)}"


run_reproduction(count_failed_producers)
