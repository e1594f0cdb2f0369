#!/usr/bin/env python3
"""Runs many client libraries on one topic through moves, kills, pauses and resizes for LOAD_SECONDS, and checks their traces.

MATRIX_CLIENTS lists NAME=PATH pairs: a jar directory for java-*, a node_modules directory for node-*, and an interpreter for
librdkafka-*, kafka_python-* and aiokafka-*. --secure adds TLS, SCRAM, ACLs and re-authentication, --compact key compaction,
--exhaust starts transactional ids near epoch 32,767, MATRIX_FAULTS selects the faults,
--freeze turns the watchdog off and sets request timeouts of 2 s, and --control leaves out the faults. The trace lines are:

  ACK value partition offset | COMMITTING transaction record_count | COMMITTED transaction | ABORTED transaction
  READ group partition offset value | SCAN partition start_offset end_offset offset... | ERROR role text
"""
import bisect
import json
import random
import secrets
import signal
import socket
import struct
import time
from collections import Counter, defaultdict

from confluent_kafka import admin as admin_api
from frameworks_support import *
from pipeline_support import FAST_MAINTENANCE_ARGUMENTS, wire

PARTITION_COUNT = 6


def read_committed(config, topic):
    from confluent_kafka import Consumer, KafkaError, TopicPartition
    consumer = Consumer(config | {"group.id": "checker", "enable.auto.commit": False, "enable.partition.eof": True, "fetch.queue.backoff.ms": 10})
    consumer.assign([TopicPartition(topic, index, 0) for index in range(PARTITION_COUNT)])
    remaining, deadline = set(range(PARTITION_COUNT)), time.monotonic() + 90
    while remaining:
        assert time.monotonic() < deadline, f"Partitions {remaining} of topic={topic} were not read in 90 s"
        for message in consumer.consume(10000, 0.2):
            if not message.error():
                yield message
            elif message.error().code() == KafkaError._PARTITION_EOF:
                remaining.discard(message.partition())
    consumer.close()


def check_traces(config, directory, names):
    """Returns the violations by (client, kind), and prints each client's progress and errors."""
    violations, positions, offsets, last_sequences, visible_counts = defaultdict(list), {}, defaultdict(list), {}, Counter()
    for message in read_committed(config, "events"):
        value, position = message.value().decode(), (message.partition(), message.offset())
        session, *sequence = value.split(":")
        client, sequence = session[1:].rsplit(".", 1)[0], list(map(int, sequence))
        if value in positions:
            violations[client, "duplicate"].append((value, positions[value], position))
        elif sequence < last_sequences.get((session, position[0]), []):
            violations[client, "reordered"].append((value, position))
        positions[value], last_sequences[session, position[0]] = position, sequence
        offsets[position[0]].append(position[1])
        visible_counts[value.rsplit(":", 1)[0]] += 1
    stored = {(partition, offset) for partition in offsets for offset in offsets[partition]}
    expected_counts, delivered = {}, defaultdict(set)
    for name in names:
        event_counts, error_counts = Counter(), Counter()
        for line in (directory / f"{name}.trace").read_text().split("\n")[:-1]:
            kind, *fields = line.split()
            event_counts[kind] += 1
            if kind == "ACK":
                position = positions.get(fields[0])
                if position is None and fields[0][0] == "I":
                    violations[name, "lost"].append(fields)
                elif position and fields[2] not in ("-1", "None") and position != (int(fields[1]), int(fields[2])):
                    violations[name, "wrong_offset"].append((fields, position))
            elif kind == "COMMITTING":
                expected_counts[fields[0]] = int(fields[1])
            elif kind in ("COMMITTED", "ABORTED") and (fields[0] in visible_counts) != (kind == "COMMITTED"):
                violations[name, "wrong_outcome"].append(line)
            elif kind == "READ":
                delivered[fields[0]].add(position := (int(fields[1]), int(fields[2])))
                if position not in stored or fields[3] not in positions:
                    violations[name, "uncommitted_read"].append(fields)
            elif kind == "SCAN":
                partition, start_offset, end_offset, *actual = map(int, fields)
                expected = offsets[partition][bisect.bisect_left(offsets[partition], start_offset):bisect.bisect_left(offsets[partition], end_offset)]
                if actual != expected:
                    violations[name, "wrong_scan"].append((fields[:3], len(actual), len(expected), sorted(set(actual) ^ set(expected))[:5]))
            elif kind == "ERROR":
                error_counts[re.sub(r"\d+|org.apache.kafka.(common.)?(errors.)?", "", line[6:])[:230]] += 1
        print_line(f"{name}: {dict(event_counts)}" + "".join(f"\n    {count} {text}" for text, count in error_counts.most_common(12)))
    for transaction, count in visible_counts.items():
        if transaction[0] == "T" and count != expected_counts.get(transaction):
            violations[transaction[1:].rsplit(".", 1)[0], "not_atomic"].append((transaction, count, expected_counts.get(transaction)))
    for group, group_positions in delivered.items():
        last_offsets = dict(sorted(group_positions))
        for partition, offset in sorted(stored - group_positions):
            violations[group, "skipped" if offset < last_offsets.get(partition, -1) else "behind"].append((partition, offset))
    copies = defaultdict(list)
    for message in read_committed(config, "copies"):
        copies[message.key().decode(), message.partition()].append(int(message.value()))
    for (group, partition), actual in copies.items():
        if actual != offsets[partition]:
            mismatch = next((pair for pair in zip(actual, offsets[partition]) if pair[0] != pair[1]), None)
            violations[group, "wrong_copy" if mismatch else "behind"].append((partition, mismatch, len(actual), len(offsets[partition])))
    print_line(f"record_count={len(stored)} group_count={len(delivered)} copied_count={sum(map(len, copies.values()))}")
    return violations


def advance_epoch(port, transactional_id, min_epoch):
    """Repeats InitProducerId 0 at the coordinator until the epoch is at least min_epoch."""
    key = struct.pack(">h", len(transactional_id)) + transactional_id.encode()
    frame = struct.pack(">ihhih", len(key) + 14, 22, 0, 0, -1) + key + struct.pack(">i", 60000)
    with wire.KafkaConnection(port) as connection:
        connection.call_api(10, 1, key + b"\1")
    for broker_id in range(3):
        connections, epoch = [socket.create_connection(("127.0.0.1", port + 100 + 4 * broker_id)) for _ in range(100)], 0
        while 0 <= epoch < min_epoch:
            for connection in (active := connections[:min_epoch - epoch]):
                connection.sendall(frame)
            epoch = max([struct.unpack(">22xh", connection.recv(24, socket.MSG_WAITALL))[0] for connection in active])
        if epoch >= min_epoch:
            return print_line(f"transactional_id={transactional_id} epoch={epoch}")


def write_java_config(path, config, extra_text=""):
    text = f"bootstrap.servers={config['bootstrap.servers']}\n{extra_text}"
    if "sasl.username" in config:
        text += (f"security.protocol=SASL_SSL\nssl.truststore.type=PEM\nssl.truststore.location={config['ssl.ca.location']}\nsasl.mechanism=SCRAM-SHA-256\n"
                 "sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required "
                 f"username=\"{config['sasl.username']}\" password=\"{config['sasl.password']}\";\n")
    path.write_text(text)


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True)
    clients = dict(pair.split("=") for pair in os.environ.get("MATRIX_CLIENTS", f"librdkafka-default={sys.executable}").split())
    admin_config = config = {"bootstrap.servers": f"127.0.0.1:{port}", "log_level": 3}
    settings = {"watchdog.enabled": "false"} if "--freeze" in sys.argv else {}
    if "--secure" in sys.argv:
        certificate_file, key_file = f"{directory}/broker.crt", f"{directory}/broker.key"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=broker",
                        "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key_file, "-out", certificate_file], check=True, capture_output=True)
        password = os.environ["TIDELOG_KAFKA_ADMIN_PASSWORD"] = secrets.token_hex(16)
        settings |= {"kafka.tls.certificate.file": certificate_file, "kafka.tls.key.file": key_file, "kafka.sasl.mechanisms": "SCRAM-SHA-256",
                     "kafka.connections.max.reauth.ms": 20_000}
        admin_config = config | {"security.protocol": "SASL_SSL", "ssl.ca.location": certificate_file, "sasl.mechanism": "SCRAM-SHA-256",
                                 "sasl.username": "admin", "sasl.password": password}
        config = admin_config | {"sasl.username": "application"}
    write_java_config(directory / "admin.properties", admin_config)
    write_java_config(directory / "client.properties", config, "request.timeout.ms=2000\n" * ("--freeze" in sys.argv))
    (directory / "client.json").write_text(json.dumps(config | ({"socket.timeout.ms": 2000} if "--freeze" in sys.argv else {})))
    java, processes = create_java_command(directory), {}

    def start_process(name, *command, **options):
        processes[name] = subprocess.Popen(command, stdout=open(directory / f"{name}.trace", "a"), stderr=open(directory / f"{name}.log", "a"), **options)

    with Cluster(launcher, port, directory / "cluster", *SMALL_CLUSTER_ARGUMENTS, *FAST_MAINTENANCE_ARGUMENTS * ("--compact" in sys.argv),
                 *(f"--set={key}={value}" for key, value in settings.items()), *(text for text in sys.argv if text.startswith("--set="))) as cluster:
        try:
            admin = admin_api.AdminClient(admin_config | {"log_level": 0})
            topic_config = {"cleanup.policy": "compact", "max.compaction.lag.ms": "3000", "delete.retention.ms": "3000"} if "--compact" in sys.argv else {}
            futures = [*admin.create_topics([admin_api.NewTopic("events", PARTITION_COUNT, 3, config=topic_config), admin_api.NewTopic("copies", PARTITION_COUNT, 3)]).values()]
            if "--secure" in sys.argv:
                credential = admin_api.ScramCredentialInfo(admin_api.ScramMechanism.SCRAM_SHA_256, 4096)
                futures += admin.alter_user_scram_credentials([admin_api.UserScramCredentialUpsertion("application", credential, password.encode())]).values()
                futures += admin.create_acls([admin_api.AclBinding(resource, "*", "LITERAL", "User:application", "*", operation, "ALLOW") for resource, operation in
                                              (("TOPIC", "READ"), ("TOPIC", "WRITE"), ("GROUP", "READ"), ("TRANSACTIONAL_ID", "WRITE"))]).values()
            for future in futures:
                future.result()
            time.sleep(1)
            for name in clients if "--exhaust" in sys.argv else ():
                for suffix in ("", "-consumer0", "-consumer1") if name.startswith("java-4") else ("",):
                    advance_epoch(port, name + suffix, 32765 - (random.randrange(20, 150) if name.startswith("java-4") else 0))
            for name, path in clients.items():
                arguments = (directory / "client.json", name, directory / "stop")
                if name.startswith("java"):
                    start_process(name, os.environ.get("MATRIX_JAVA", java[0]), *java[1:-1], f"{path}/*", SOURCE_DIRECTORY / "MatrixClient.java", directory / "client.properties", *arguments[1:])
                elif name.startswith("node"):
                    start_process(name, "node", SOURCE_DIRECTORY / "matrix_client.cjs", *arguments, env=os.environ | {"NODE_PATH": path})
                else:
                    start_process(name, path, SOURCE_DIRECTORY / "matrix_client.py", *arguments)
            if not is_control:
                start_process("mover", *java, SOURCE_DIRECTORY / "MatrixAdmin.java", directory / "admin.properties")
            fault_kinds = os.environ.get("MATRIX_FAULTS", "kill kill pause pause resize restart controller-0 volume-service-0 object-service-0 kill-all").split()
            deadline, faults = time.monotonic() + int(os.environ.get("LOAD_SECONDS", 180)), []
            while time.monotonic() < deadline:
                time.sleep(6)
                if is_control or not fault_kinds:
                    continue
                faults = faults or random.sample(fault_kinds, len(fault_kinds))
                fault, broker_id = faults.pop(), random.randrange(3)
                print_line(f"{time.strftime('%T')} fault={fault} broker_id={broker_id}")
                if fault in ("kill", "kill-all"):
                    for node_id in range(3) if fault == "kill-all" else [broker_id]:
                        cluster.send_signal(f"broker-{node_id}", signal.SIGKILL)
                    time.sleep(1)
                    cluster.run_command("up", "--detach")
                elif fault == "resize":
                    for broker_count in (4, 2, 3):
                        cluster.run_command("scale", broker_count)
                elif fault == "deny":
                    binding = ("TOPIC", "events", "LITERAL", "User:application", "*", random.choice(("ALL", "WRITE")), "DENY")
                    [future.result() for future in admin.create_acls([admin_api.AclBinding(*binding)]).values()]
                    time.sleep(random.uniform(0, 3))
                    [future.result() for future in admin.delete_acls([admin_api.AclBindingFilter(*binding)]).values()]
                elif fault == "restart":
                    cluster.run_command("restart", f"broker-{broker_id}")
                else:
                    node = f"broker-{broker_id}" if fault == "pause" else fault
                    cluster.send_signal(node, signal.SIGSTOP)
                    time.sleep(random.uniform(1, 8))
                    cluster.send_signal(node, signal.SIGCONT)
            if mover := processes.pop("mover", None):
                mover.kill()
            (directory / "stop").touch()
            time.sleep(int(os.environ.get("CATCH_UP_SECONDS", 100)))
            print_line(f"exit_codes={ {name: process.returncode for name, process in processes.items() if process.poll() is not None} }")
        finally:
            for process in processes.values():
                process.kill()
        violations = check_traces(admin_config, directory, clients)
        for key, examples in violations.items():
            print_line(f"VIOLATION {key} count={len(examples)} {examples[:3]}")
        return (1 if any(kind != "behind" for _, kind in violations) else 2 if violations else 0), f"violations={list(violations)}"


run_script(run_scenario)
