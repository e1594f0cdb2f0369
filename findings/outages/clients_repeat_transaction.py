#!/usr/bin/env python3
"""Each client must be able to abort and repeat a transaction whose commit is refused after `abandon-wal`.

OLD_CLIENT_JAR adds an earlier Java client. FILLER_PARTITION_COUNT adds partitions to the cluster, and RESTARTS=1 restarts all nodes before the commits.
--control loses nothing, so every first commit must succeed.
"""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
import kafka
from loss_support import *


def check_clients(cluster, is_control):
    cluster.start_cluster(2, 1, SETTINGS)
    for topic in TOPICS:
        cluster.create_topic(topic)
    if filler_count := int(os.environ.get("FILLER_PARTITION_COUNT", 0)):
        cluster.create_topic("filler", filler_count)
    place_topics(cluster)
    create_producer(cluster, "setup")
    create_consumer(cluster, "setup", "earliest").committed([TopicPartition("orders", 0)], 30)
    transactional_ids = list_coordinated_keys(cluster, "__transaction_state", 0, "writer")
    group_id = list_coordinated_keys(cluster, "__consumer_offsets", 1, "group")[0]
    processes, used_ids = {}, transactional_ids[-5:]
    for name in ["java", "java-offsets"] + ["java-old"] * ("OLD_CLIENT_JAR" in os.environ):
        command = create_java_command(cluster, "RepeatingProducer", transactional_ids.pop(), name, *[group_id] * (name == "java-offsets"))
        command[5] = str(Path(__file__).with_name("RepeatingProducer.java"))
        command[4] = (os.environ["OLD_CLIENT_JAR"] + ":" if name == "java-old" else "") + command[4]
        processes[name] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.extra_processes.append(processes[name])

    def read_result(process, prefix):
        lines = []
        for line in process.stdout:
            if line.startswith(prefix):
                return line[len(prefix):].strip()
            lines.append(line)
        raise RuntimeError(f"No line with {prefix=}: {lines[-10:]}")

    for process in processes.values():
        read_result(process, "OPEN")
    rdkafka_producer = create_producer(cluster, transactional_ids.pop())
    python_producer = kafka.KafkaProducer(bootstrap_servers=cluster.bootstrap, transactional_id=transactional_ids.pop(), transaction_timeout_ms=900_000)
    python_producer.init_transactions()
    senders = {"librdkafka": (rdkafka_producer, lambda topic: send_value(rdkafka_producer, topic, "librdkafka")),
               "kafka-python": (python_producer, lambda topic: python_producer.send(topic, b"kafka-python").get(60))}

    if os.environ.get("RESTARTS"):
        del senders["kafka-python"]  # It hangs after its coordinator's restart, which is clients-8.

    def begin_transaction(producer, send_record):
        producer.begin_transaction()
        for topic in TOPICS:
            send_record(topic)

    for sender in senders.values():
        begin_transaction(*sender)
    if not is_control:
        output = cluster.run_command("abandon-wal", destroy_wal(cluster, 1), "--confirm", logs=False)
        output.check_returncode()
        log_line("Lost tails:", output.stdout.count("loses every record"))
    if os.environ.get("RESTARTS"):
        cluster.run_command("down", logs=False)
        cluster.run_command("up", "--detach", logs=False).check_returncode()
    time.sleep(3)
    results = {}
    for name, process in processes.items():
        process.stdin.close()
        results[name] = read_result(process, "RESULT")
    for name, (producer, send_record) in senders.items():
        try:
            producer.commit_transaction()
            results[name] = "committed"
        except Exception as refusal:
            try:
                producer.abort_transaction()
                begin_transaction(producer, send_record)
                producer.commit_transaction()
                results[name] = "repeated"
            except Exception as error:
                results[name] = f"fatal: {refusal!r}, then {error!r}"
    log_line(json.dumps(results, indent=1))
    # New instances abort the transactions of failed producers, which block read_committed consumers.
    for transactional_id in used_ids:
        create_producer(cluster, transactional_id)
    values = read_topics(cluster)
    offset = create_consumer(cluster, group_id, "earliest").committed([TopicPartition("orders", 0)], 30)[0].offset
    log_line(f"{values=} {offset=}")
    failed_clients = [name for name, result in results.items() if result != ("committed" if is_control else "repeated")]
    is_atomic = [value for value in values["orders"] if value != b"java-offsets"] == values["payments"]
    return (BUG if failed_clients or not is_atomic or offset != 1 else HOLDS), f"{failed_clients=} {is_atomic=} {offset=}"


run_reproduction(check_clients)
