# revocation-2: a network partition separates a coordinator's broker and its volume service from all other nodes. A producer commits while
# `abandon-wal` of another WAL waits. The transaction must be atomic, or the command must list it. With --control, the volume service stays reachable.
import subprocess
import time

from confluent_kafka import KafkaException
from support import (TOPIC, WAL_LOSS_SETTINGS, count_committed_records, create_producer, create_topic, destroy_wal, list_open_wals,
                     move_transaction_coordinator, run_reproduction, send_record, start_cluster, wait_until)

LOST_TOPIC = "payments"


def commit_transaction(producer):
    """Returns "committed" or the error's name."""
    try:
        producer.commit_transaction(60)
        return "committed"
    except KafkaException as exception:
        if exception.args[0].txn_requires_abort():
            producer.abort_transaction(60)
        return exception.args[0].name()


def commit_during_abandon(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory, WAL_LOSS_SETTINGS, volume_service_count=3)
    producer = create_producer(cluster, {"transactional.id": "writer", "transaction.timeout.ms": 900_000})
    producer.init_transactions(60)
    services = {broker_id: volume_service for broker_id, (_, _, volume_service) in list_open_wals(cluster).items()}
    assert len(set(services.values())) == 3, f"Two WALs share a volume service: services={services}"
    lost_id, _, isolated_id = sorted(services, key=services.get)
    create_topic(cluster, LOST_TOPIC)
    cluster.run_tidelog("move", LOST_TOPIC, 0, lost_id)
    cluster.run_tidelog("move", TOPIC, 0, isolated_id)
    move_transaction_coordinator(cluster, "writer", isolated_id)
    producer.begin_transaction()
    assert send_record(producer, 60) and send_record(producer, 60, LOST_TOPIC), "A record was not acknowledged"
    wal_epoch = destroy_wal(cluster, lost_id)
    isolated_nodes = [f"broker-{isolated_id}", services[isolated_id]]
    other_nodes = [node for node in cluster.nodes if node not in isolated_nodes]
    end_cut = cluster.filter_packets(isolated_nodes[:1] if is_control else isolated_nodes, other_nodes, True)
    output_file = directory / "abandon-wal.log"
    command = subprocess.Popen([cluster.launcher, "abandon-wal", wal_epoch, "--confirm", "--config", cluster.config_file],
                               stdout=output_file.open("w"), stderr=subprocess.STDOUT)
    wait_until(lambda: "Waiting: WALs" in output_file.read_text() or command.poll() is not None, 90, "the command's wait or exit")
    time.sleep(5)
    result = commit_transaction(producer)
    end_cut()
    assert command.wait(120) == 0, output_file.read_text()
    is_listed = "the transaction of producer" in output_file.read_text()
    time.sleep(15)  # A transaction whose coordinator's state is lost is aborted meanwhile.
    record_counts = [count_committed_records(cluster, topic) for topic in (TOPIC, LOST_TOPIC)]
    return record_counts[0] != record_counts[1] and not is_listed, f"{result=} {record_counts=} {is_listed=}"


run_reproduction(commit_during_abandon)
