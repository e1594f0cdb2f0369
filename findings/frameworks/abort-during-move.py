#!/usr/bin/env python3
"""librdkafka producers abort transactions with a record in flight while their partition moves. --control leaves the moves out."""
import random
import threading
import time

from confluent_kafka import KafkaException, Producer
from frameworks_support import *
from pipeline_support import reassign_partitions, start_cluster


def run_scenario(launcher, port, directory, is_control):
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 1)
        stop_event, durations, errors = threading.Event(), [], []

        def abort_transactions(producer):
            while not stop_event.wait(0.02):
                producer.begin_transaction()
                for _ in range(random.randint(1, 40)):
                    producer.produce("events", "value")
                    time.sleep(0.002)
                start_time = time.monotonic()
                try:
                    producer.abort_transaction()
                except KafkaException as error:
                    return errors.append(str(error))
                finally:
                    durations.append(time.monotonic() - start_time)

        producers = [Producer({"bootstrap.servers": cluster.bootstrap, "transactional.id": f"writer-{index}", "log_level": 0}) for index in range(8)]
        for producer in producers:
            producer.init_transactions(60)
        threads = [threading.Thread(target=abort_transactions, args=[producer], daemon=True) for producer in producers]
        for thread in threads:
            thread.start()
        broker_ids = sorted(producers[0].list_topics(timeout=20).brokers)
        for move_index in range(6):
            time.sleep(3)
            if not is_control:
                reassign_partitions(cluster.port, "events", {0: broker_ids[move_index % 3]})
        stop_event.set()
        assert wait_until(lambda: not any(thread.is_alive() for thread in threads), 150), "A call did not return in 150 s"
        return int(max(durations) > 30), f"abort_count={len(durations)} slowest_seconds={[round(value, 1) for value in sorted(durations)[-8:]]} errors={errors[:2]}"


run_script(run_scenario)
