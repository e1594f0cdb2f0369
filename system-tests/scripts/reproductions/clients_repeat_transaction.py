# outages-4: kafka-python cannot abort and repeat a transaction whose commit is refused after `abandon-wal`. With --control, no WAL is lost.
import time

from kafka import KafkaProducer
from kafka.errors import KafkaError
from support import TOPIC, WAL_LOSS_SETTINGS, destroy_wal, move_transaction_coordinator, run_reproduction, start_cluster


def begin_transaction(producer):
    producer.begin_transaction()
    producer.send(TOPIC, b"value").get(60)


def repeat_transaction(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, WAL_LOSS_SETTINGS, broker_count=2)
    producer = KafkaProducer(bootstrap_servers=cluster.bootstrap, transactional_id="writer", transaction_timeout_ms=900_000)
    producer.init_transactions()
    move_transaction_coordinator(cluster, "writer", 1)
    begin_transaction(producer)
    if not is_control:
        cluster.run_tidelog("abandon-wal", destroy_wal(cluster, 0), "--confirm")
    time.sleep(3)
    try:
        producer.commit_transaction()
        assert is_control, "The transaction committed without its lost record"
        return False, "The transaction committed"
    except KafkaError as refusal:
        try:
            producer.abort_transaction()
            begin_transaction(producer)
            producer.commit_transaction()
            return False, f"The transaction was repeated after refusal={refusal!r}"
        except KafkaError as error:
            return True, f"The producer ended with refusal={refusal!r} and error={error!r}"


run_reproduction(repeat_transaction)
