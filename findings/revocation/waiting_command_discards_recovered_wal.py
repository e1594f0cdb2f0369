#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Two brokers and their volume services are killed. One service restarts without its WAL's files, and `abandon-wal --confirm` waits for the
# other WAL. The files return, the WAL is recovered, and a consumer reads its records while the object store is down. Then the other service returns.
# Without --force, the command must not discard those records. With --control, it starts after the recovery.
# With CONCURRENT_START=1, both services restart together once the files are back, so that the two recoveries race.
import os
import re
import subprocess
import sys
import time
from pathlib import Path

FINDINGS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path[:0] = [str(FINDINGS_DIRECTORY / "record"), str(FINDINGS_DIRECTORY / "outages")]
from confluent_kafka import Consumer, Producer, TopicPartition
from sandbox import Cluster, run_reproduction, wait_until
import loss_support


def read_values(cluster, last_value):
    consumer = Consumer({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "group.id": "reader", "enable.auto.commit": False,
                         "auto.offset.reset": "earliest"})
    consumer.assign([TopicPartition("payments", 0, 0)])
    values, deadline = {}, time.monotonic() + 60
    while last_value not in values.values():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{last_value=} is not in {values=}")
        if (message := consumer.poll(0.5)) is not None and not message.error():
            values[message.offset()] = message.value().decode()
    consumer.close()
    return values


def reproduce(launcher, port, directory, control):
    concurrent_start = bool(os.environ.get("CONCURRENT_START"))
    settings = {"flush.interval.ms": 600_000, "balancer.enabled": "false", "memory.bytes": "1536MiB"}
    cluster = Cluster(launcher, port, directory, settings, controller_count=1, volume_service_count=3).start_nodes()
    clients = loss_support.Cluster(launcher, port, directory)
    clients.bootstrap = cluster.bootstrap
    loss_support.create_producer(clients, "writer")
    wals = {int(broker_id): (wal_epoch, volume_id) for wal_epoch, volume_id, broker_id
            in re.findall(r"WAL (\d+) is OPEN, on volume (\S+) .* broker (\d)\.", cluster.run_tidelog("inspect-wal"))}
    services = {broker_id: "volume-service-" + volume_id.split("-")[1] for broker_id, (_, volume_id) in wals.items()}
    assert len(set(services.values())) == 3, f"Two WALs share a volume service: {services=}"
    lost_id, _, other_id = sorted(services, key=services.get)  # The mirror is on the first two services.
    clients.create_topic("payments")
    cluster.run_tidelog("move", "payments", 0, lost_id)
    cluster.run_tidelog("move", "__transaction_state", 0, other_id)
    producer = Producer({"bootstrap.servers": cluster.bootstrap, "log_level": 0})
    for index in range(3):
        loss_support.send_value(producer, "payments", f"before-{index}")
    wal_epoch, volume_id = wals[lost_id]
    for node in (services[lost_id], services[other_id], f"broker-{lost_id}", f"broker-{other_id}"):
        cluster.kill_node(node)
    volume_files = [directory / "data" / services[lost_id] / "volumes" / (volume_id + suffix) for suffix in (".state", ".data")]
    cluster.kill_node("object-service-0")
    for path in volume_files:
        path.rename(directory / path.name)
    cluster.start_nodes([services[lost_id]])
    wait_until(lambda: cluster.run_tidelog("abandon-wal", check=False).count("is REVOKED") >= 2, 60, "two revoked WALs")
    output_file = directory / "abandon-wal.log"

    def start_command():
        return subprocess.Popen([cluster.launcher, "abandon-wal", wal_epoch, "--confirm", "--config", cluster.config_file],
                                stdout=output_file.open("w"), stderr=subprocess.STDOUT)

    if not control:
        command = start_command()
        wait_until(lambda: "Waiting: WALs" in output_file.read_text() or command.poll() is not None, 90, "the command's wait")
        assert command.poll() is None, f"The command did not wait: {output_file.read_text().splitlines()[-1]}"
    cluster.kill_node(services[lost_id])
    for path in volume_files:
        (directory / path.name).rename(path)
    cluster.start_nodes([services[lost_id]] + ([services[other_id], "object-service-0"] if concurrent_start else []))
    loss_support.send_value(producer, "payments", "after")
    recovered_values = read_values(cluster, "after")
    print(f"{recovered_values=}")
    if control:
        command = start_command()
        command.wait(120)
    if not concurrent_start:
        assert len(recovered_values) == 4 and (control or command.poll() is None), f"{recovered_values=} {command.returncode=}"
        cluster.start_nodes([services[other_id]])
        command.wait(120)
        cluster.start_nodes(["object-service-0"])
    print("\n".join(line for line in output_file.read_text().splitlines() if not line.startswith("__")))
    time.sleep(5)
    values = read_values(cluster, "after")
    return len(values) != 4, f"{command.returncode=} {recovered_values=} {values=} volume_exists={volume_files[1].exists()}"


run_reproduction(reproduce)
