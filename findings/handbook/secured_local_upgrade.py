#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Upgrades a local cluster with TLS and SCRAM from OLD_LAUNCHER, rolls it back and upgrades it again, beside a producer.
# Each first `restart`, `drain` and `scale` is killed and repeated. --control leaves out those kills.
import sys
import threading
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "operator"))
from confluent_kafka.admin import ScramCredentialInfo, ScramMechanism, UserScramCredentialUpsertion
from support import *


def reproduce(cluster, is_control):
    new_launcher, old_launcher, failures = cluster.launcher, os.environ["OLD_LAUNCHER"], []
    key_file, certificate_file, password = cluster.root_directory / "key.pem", cluster.root_directory / "certificate.pem", os.urandom(24).hex()
    run_program(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=node",
                 "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_file, "-out", certificate_file])
    cluster.launcher = old_launcher
    settings_file = cluster.root_directory / "secret.properties"
    settings_file.touch(0o600)
    settings_file.write_text(f"kafka.admin.password={password}\n")
    cluster.start_cluster(options=["--config", settings_file], settings={
        "kafka.sasl.mechanisms": "SCRAM-SHA-256", "rpc.tls.trust.file": certificate_file, "broker/memory.bytes": "1536MiB",
        **{f"{prefix}.tls.{name}.file": path for prefix in ("rpc", "kafka") for name, path in (("key", key_file), ("certificate", certificate_file))}})
    config = {"bootstrap.servers": cluster.bootstrap, "log_level": 0, "security.protocol": "SASL_SSL", "ssl.ca.location": str(certificate_file),
              "sasl.mechanism": "SCRAM-SHA-256", "sasl.username": "admin", "sasl.password": password}
    admin = AdminClient(config)
    admin.create_topics([NewTopic("events", 12, 1)])["events"].result()
    producer, acknowledged, stop_event, user_names = Producer(config | {"enable.idempotence": True}), {}, threading.Event(), []

    def record_delivery(error, message):
        if error:
            failures.append(str(error))
        else:
            acknowledged[message.partition(), message.offset()] = message.value()

    def produce_records():
        while not stop_event.wait(0.005):
            producer.produce("events", os.urandom(200), os.urandom(4), on_delivery=record_delivery)
            producer.poll(0)

    def run_twice(*arguments):
        if not is_control:
            cluster.run_command(*arguments, timeout_seconds=3, logs=False)
        if cluster.run_command(*arguments, timeout_seconds=200).returncode:
            failures.append(arguments)

    thread = threading.Thread(target=produce_records, daemon=True)
    thread.start()
    for cluster.launcher in (new_launcher, old_launcher, new_launcher):
        user_names.append(f"user-{len(user_names)}")
        admin = AdminClient(config)
        admin.alter_user_scram_credentials([UserScramCredentialUpsertion(
            user_names[-1], ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096), password.encode())])[user_names[-1]].result()
        for role in ("broker", "volume-service", "controller", "object-service"):
            run_twice("restart", role, "--all")
        for user_name in user_names:
            AdminClient(config | {"sasl.username": user_name}).list_topics(timeout=20)
    for arguments in (["finish-upgrade"], ["drain", 2], ["scale", 3], ["scale", 1], ["status", "--check"]):
        run_twice(*arguments)
    stop_event.set()
    thread.join()
    assert producer.flush(60) == 0, "Sends are outstanding"
    consumer, stored = Consumer(config | {"group.id": "reader"}), {}
    consumer.assign([TopicPartition("events", partition, 0) for partition in range(12)])
    while messages := consumer.consume(10_000, 10):
        stored.update({(message.partition(), message.offset()): message.value() for message in messages})
    return int(bool(failures) or stored != acknowledged), f"{len(acknowledged)} acknowledged, {len(stored)} stored, {count_missing(acknowledged, stored)} missing, failures={failures[:5]}"


run_reproduction(reproduce)
