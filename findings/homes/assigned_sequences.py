#!/usr/bin/env python3
"""Usage: PYTHON assigned_sequences.py LAUNCHER PORT DIRECTORY FAULT..., where FAULT is none, pause or kill.

Producers without idempotence, whose only ACL is Write, send through homes to broker 3, which then fails.
Every valid record must be stored once and in order, at its reported offset.
"""
import collections
import json
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import confluent_kafka
import kafka
from confluent_kafka import admin

LAUNCHER, PORT, DIRECTORY, FAULTS = sys.argv[1], sys.argv[2], Path(sys.argv[3]).resolve(), sys.argv[4:]
PASSWORD = os.environ["TIDELOG_KAFKA_ADMIN_PASSWORD"] = os.urandom(16).hex()
CERTIFICATE_FILE, KEY_FILE = str(DIRECTORY / "certificate.pem"), str(DIRECTORY / "key.pem")
CONFIG = {"bootstrap.servers": f"127.0.0.1:{PORT}", "security.protocol": "SASL_SSL", "ssl.ca.location": CERTIFICATE_FILE, "log_level": 0,
          "ssl.endpoint.identification.algorithm": "none", "sasl.mechanism": "SCRAM-SHA-256", "sasl.username": "admin", "sasl.password": PASSWORD}
OWNER_ID = 3
INTERVAL_SECONDS = 0.05
FAULT_INDEX, RECORD_COUNT = 180, 260
OPTIONS_BY_MODE = {"acks0": {"acks": 0}, "retries0": {"retries": 0}, "retries9": {"retries": 9}}
TRIGGERS = ("none", "compressed", "oversized", "keyless", "periodic", "idle", "recreated")
TOPIC_CONFIGS = {"compressed": {"compression.type": "zstd", "message.timestamp.type": "LogAppendTime"}, "keyless": {"cleanup.policy": "compact"}}
INVALID_INDEXES = {"oversized": [FAULT_INDEX + 4], "keyless": [FAULT_INDEX + 4], "periodic": range(17, RECORD_COUNT, 20)}
IDLE_INDEXES = range(40, FAULT_INDEX + 4)
RECREATION_INDEX, FIRST_RECREATED_INDEX = 40, 140


def run_tidelog(*arguments):
    return subprocess.run([LAUNCHER, *map(str, arguments), "--dir", DIRECTORY / "cluster"], stdout=subprocess.PIPE, text=True, timeout=200).stdout


def await_results(futures):
    return [future.result() for future in futures.values()]


def wait_for_index(start_time, index):
    time.sleep(max(0, start_time + index * INTERVAL_SECONDS - time.monotonic()))


class RecordingProducer:
    def __init__(self, prefix, trigger, library, mode):
        self.topic, self.trigger, self.library, self.mode = f"{prefix}-{trigger}-{library}-{mode}", trigger, library, mode
        self.new_topic = admin.NewTopic(self.topic, 1, replica_assignment=[[OWNER_ID]], config={"max.message.bytes": "2000", **TOPIC_CONFIGS.get(trigger, {})})
        self.outcomes = {}  # The offset or the error name, by record index.

    def connect_client(self):
        compression = "gzip" if self.trigger == "compressed" else None
        if self.library == "librdkafka":
            self.client = confluent_kafka.Producer({**CONFIG, **OPTIONS_BY_MODE[self.mode], "sasl.username": "writer", "client.id": self.topic,
                                                    "batch.num.messages": 1, "compression.type": compression or "none"})
            self.client.list_topics(self.topic, 30)
        else:
            self.client = kafka.KafkaProducer(
                bootstrap_servers=CONFIG["bootstrap.servers"], security_protocol="SASL_SSL", ssl_cafile=CERTIFICATE_FILE, sasl_mechanism="SCRAM-SHA-256",
                sasl_plain_username="writer", sasl_plain_password=PASSWORD, client_id=self.topic, batch_size=0, compression_type=compression,
                enable_idempotence=False, api_version_auto_timeout_ms=30000, **OPTIONS_BY_MODE[self.mode])
            self.client.partitions_for(self.topic)

    def send_record(self, index):
        invalid = index in INVALID_INDEXES.get(self.trigger, ())
        key = None if invalid and self.trigger == "keyless" else b"%d" % index
        value = b"%d:" % index + b"x" * (3000 if invalid and key else 200)
        self.outcomes[index] = "pending"

        def record_outcome(outcome):
            self.outcomes[index] = -1 if outcome is None else outcome

        if self.library == "librdkafka":
            self.client.produce(self.topic, value, key, 0, on_delivery=lambda error, message: record_outcome(error.name() if error else message.offset()))
            self.client.poll(0)
        else:
            future = self.client.send(self.topic, value, key, partition=0)
            future.add_callback(lambda metadata: record_outcome(metadata.offset)).add_errback(lambda error: record_outcome(type(error).__name__))

    def send_records(self, start_time):
        for index in range(RECORD_COUNT):
            wait_for_index(start_time, index)
            if self.trigger != "idle" or index not in IDLE_INDEXES:
                try:
                    self.send_record(index)
                except (confluent_kafka.KafkaException, kafka.errors.KafkaError) as error:
                    self.outcomes[index] = str(error)
        self.client.flush(40)
        if self.library != "librdkafka":
            self.client.close()

    def find_violations(self):
        consumer = confluent_kafka.Consumer({**CONFIG, "group.id": "scan", "enable.partition.eof": True, "enable.auto.commit": False, "fetch.wait.max.ms": 20})
        consumer.assign([confluent_kafka.TopicPartition(self.topic, 0, 0)])
        stored = []
        while not (message := consumer.poll(30)).error():
            stored.append(int(message.value().split(b":")[0]))
        consumer.close()
        (DIRECTORY / f"{self.topic}.json").write_text(json.dumps({"outcomes": self.outcomes, "stored": stored}))
        violations = collections.defaultdict(list)
        for offset, index in enumerate(stored):
            if index <= max(stored[:offset], default=-1) and (self.trigger != "recreated" or index >= FIRST_RECREATED_INDEX):
                violations["duplicated" if index in stored[:offset] else "reordered"].append(index)
        for index, outcome in self.outcomes.items():
            if index in INVALID_INDEXES.get(self.trigger, ()):
                if index in stored or (isinstance(outcome, int) and self.mode != "acks0"):
                    violations["invalid record accepted"].append(index)
            elif self.trigger == "recreated" and index < FIRST_RECREATED_INDEX:
                continue
            elif isinstance(outcome, str):
                violations[outcome].append(index)
            elif index not in stored:
                violations["lost"].append(index)
            elif self.mode != "acks0" and stored[outcome:outcome + 1] != [index]:
                violations["wrong offset" if outcome >= 0 else "no offset"].append(index)
        return [f"{name}: {len(indexes)} (indexes {min(indexes)} to {max(indexes)})" for name, indexes in violations.items()]


def run_fault(prefix, fault, admin_client):
    process_ids = {(node["role"].lower().replace("_", "-"), node["id"]): node["pid"] for node in json.loads(run_tidelog("status", "--json"))["nodes"]}
    owner_pid, volume_service_pid = process_ids["broker", OWNER_ID], process_ids["volume-service", 0]
    producers = [RecordingProducer(prefix, trigger, library, mode) for trigger in TRIGGERS for library in ("librdkafka", "kafkapython") for mode in OPTIONS_BY_MODE
                 if (library, mode) != ("kafkapython", "acks0")]  # kafka-python 2.3.0 does not write such requests to its socket.
    await_results(admin_client.create_topics([producer.new_topic for producer in producers]))
    with ThreadPoolExecutor(len(producers)) as executor:
        list(executor.map(RecordingProducer.connect_client, producers))
        start_time = time.monotonic()
        results = executor.map(lambda producer: producer.send_records(start_time), producers)
        wait_for_index(start_time, RECREATION_INDEX)
        recreated_topics = [producer.new_topic for producer in producers if producer.trigger == "recreated"]
        await_results(admin_client.delete_topics([topic.topic for topic in recreated_topics]))
        await_results(admin_client.create_topics(recreated_topics))
        wait_for_index(start_time, FAULT_INDEX)
        if fault == "pause":
            os.kill(owner_pid, signal.SIGSTOP)
            time.sleep(4)
            os.kill(owner_pid, signal.SIGCONT)
        if fault == "kill":  # The paused volume service leaves batches stored but unanswered.
            os.kill(volume_service_pid, signal.SIGSTOP)
            time.sleep(0.6)
            os.kill(owner_pid, signal.SIGSTOP)
            os.kill(volume_service_pid, signal.SIGCONT)
            time.sleep(0.1)
            os.kill(owner_pid, signal.SIGKILL)
        list(results)
        if fault == "kill":
            run_tidelog("restart", "broker", OWNER_ID)
        run_tidelog("status", "--check", "--wait", 15)
        time.sleep(3)
        failures = [(producer.topic, violations) for producer, violations in zip(producers, executor.map(RecordingProducer.find_violations, producers)) if violations]
    print(f"{prefix}: {len(producers) - len(failures)} of {len(producers)} producers hold", *[f"  BUG: {topic}: {', '.join(violations)}" for topic, violations in failures], sep="\n", flush=True)
    return len(failures)


DIRECTORY.mkdir()
subprocess.run([*"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=localhost -addext subjectAltName=IP:127.0.0.1".split(),
                "-keyout", KEY_FILE, "-out", CERTIFICATE_FILE], check=True, capture_output=True)
SETTINGS = ["wal.capacity.bytes=256MiB", "memory.bytes=2GiB", "kafka.listener.routing.map=DEFAULT:home", "kafka.sasl.mechanisms=SCRAM-SHA-256",
            "balancer.enabled=false", f"kafka.tls.certificate.file={CERTIFICATE_FILE}", f"kafka.tls.key.file={KEY_FILE}"]
if expiration_ms := os.environ.get("PRODUCER_ID_EXPIRATION_MS"):
    SETTINGS += [f"producer.id.expiration.ms={expiration_ms}", f"producer.retry.window.ms={expiration_ms}"]
try:
    run_tidelog("up", "--detach", "--port", PORT, "--brokers", OWNER_ID + 1, "--controllers", 1, "--volume-services", 1, *[f"--set={setting}" for setting in SETTINGS])
    client = admin.AdminClient(CONFIG)
    credential = admin.ScramCredentialInfo(admin.ScramMechanism.SCRAM_SHA_256, 4096)
    await_results(client.alter_user_scram_credentials([admin.UserScramCredentialUpsertion("writer", credential, PASSWORD.encode())]))
    await_results(client.create_acls([admin.AclBinding("TOPIC", "*", "LITERAL", "User:writer", "*", "WRITE", "ALLOW")]))
    failure_count = sum(run_fault(f"{fault}{index}", fault, client) for index, fault in enumerate(FAULTS))
finally:
    run_tidelog("down")
sys.exit(failure_count > 0)
