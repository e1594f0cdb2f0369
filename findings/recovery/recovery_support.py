"""Extends the `operator` reproductions' support with the loss of a WAL's volume."""
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *


def create_values(prefix, count):
    return [b"%s-%d" % (prefix, index) for index in range(count)]


def get_volumes_directory(cluster):
    return cluster.get_node_directory("volume-service-0") / "data" / "volumes"


def find_open_wal(cluster, broker_id):
    """Returns the walEpoch and volumeId of the OPEN WAL of `broker_id`."""
    for line in cluster.run_command("inspect-wal").stdout.splitlines():
        if "OPEN" in line and re.search(rf"(?i)(broker(Id)?[ =-]|OPEN\s+){broker_id}\b", line):
            return re.search(r"\d+", line).group(), re.search(r"vol-[\w-]+", line).group()
    raise RuntimeError(f"broker_id={broker_id} has no OPEN WAL")


def lose_wal(cluster, wal_epoch, volume_id):
    """Stops the cluster, deletes `volume_id`, starts the cluster and abandons `wal_epoch`."""
    cluster.run_command("down", logs=False)
    for suffix in (".state", ".data"):
        (get_volumes_directory(cluster) / (volume_id + suffix)).unlink()
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    cluster.run_command("abandon-wal", wal_epoch, "--confirm").check_returncode()


def create_consumer(cluster, group_id, reset_policy):
    return Consumer({"bootstrap.servers": cluster.bootstrap, "group.id": group_id, "enable.auto.commit": False,
                     "auto.offset.reset": reset_policy, "fetch.wait.max.ms": 100, "log_level": 4})


def poll_messages(consumer, record_count, timeout_seconds):
    """Returns up to `record_count` records, and the errors before them."""
    records, errors, deadline = [], [], time.monotonic() + timeout_seconds
    while len(records) < record_count and time.monotonic() < deadline:
        if (message := consumer.poll(0.2)) is not None:
            errors.append(message.error()) if message.error() else records.append(message)
    return records, errors


def create_java_command(cluster, class_name, *arguments):
    """Uses the Kafka libraries in the launcher's `.tools`."""
    java = next(Path("/usr/lib/jvm").glob("*25*/bin/java"), "java")
    class_path = Path(cluster.launcher).resolve().parent / ".tools" / "kafka" / "lib" / "*"
    return [str(part) for part in (java, "-Xmx512m", "-XX:+UseSerialGC", "-cp", class_path,
                                   Path(__file__).with_name(class_name + ".java"), cluster.bootstrap, *arguments)]
