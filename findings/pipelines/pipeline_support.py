"""Re-exports the support code of ../fleet and ../guards, and starts Java clients."""
import contextlib
import glob
import os
import struct
import subprocess
import sys
import time
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).absolute().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY.parent / name) for name in ("fleet", "guards")]
import support as wire
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition
from fleet_support import HTTP_OPENER, Cluster, print_line, run_script, wait_until

SMALL_CLUSTER_ARGUMENTS = ("--controllers", 1, "--set=broker/memory.bytes=1536MiB")
FAST_MAINTENANCE_ARGUMENTS = tuple(f"--set={name}=2000" for name in ("flush.interval.ms", "history.poll.interval.ms", "history.index.interval.ms"))


def create_java_command(directory, log_level="warn"):
    """Uses the jars in PIPELINE_JARS, or downloads those of pom.xml into `directory`."""
    jar_directory = Path(os.environ.get("PIPELINE_JARS") or directory / "jars")
    if not jar_directory.exists():
        subprocess.run(["mvn", "-q", "-B", "-f", SCRIPT_DIRECTORY / "pom.xml", "dependency:copy-dependencies", f"-DoutputDirectory={jar_directory}"], check=True)
    return [(glob.glob("/usr/lib/jvm/*25*/bin/java") or ["java"])[0], "-Xmx400m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED", f"-Djava.io.tmpdir={directory}", f"-Dorg.slf4j.simpleLogger.defaultLogLevel={log_level}",
            "-Dorg.slf4j.simpleLogger.showDateTime=true", "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS", "-cp", f"{jar_directory}/*"]


def reassign_partitions(port, topic, broker_ids_by_partition):
    """Sends AlterPartitionReassignments 0."""
    partitions = (struct.pack(">i", index) + wire.encode_compact_array([struct.pack(">i", broker_id)]) + b"\0"
                  for index, broker_id in broker_ids_by_partition.items())
    topics = wire.encode_compact_array([wire.encode_compact_string(topic) + wire.encode_compact_array(partitions) + b"\0"])
    with wire.KafkaConnection(port) as connection:
        connection.call_api(45, 0, struct.pack(">i", 10000) + topics + b"\0", flexible=True)


def read_topic(bootstrap, topic, partition_count, timeout_seconds=90):
    """Yields every committed record."""
    consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "checker", "enable.auto.commit": False,
                         "enable.partition.eof": True, "log_level": 0, "fetch.queue.backoff.ms": 10})
    consumer.assign([TopicPartition(topic, index, OFFSET_BEGINNING) for index in range(partition_count)])
    remaining, deadline = set(range(partition_count)), time.monotonic() + timeout_seconds
    while remaining:
        assert time.monotonic() < deadline, f"Partitions {remaining} were not read in timeout_seconds={timeout_seconds}"
        for message in consumer.consume(10000, 0.2):
            if not message.error():
                yield message
            elif message.error().code() == KafkaError._PARTITION_EOF:
                remaining.discard(message.partition())
    consumer.close()


@contextlib.contextmanager
def start_cluster(launcher, port, directory, *up_arguments):
    """Yields three brokers of Tidelog or, with --kafka, of Apache Kafka."""
    cluster = Cluster(launcher, port, directory / "cluster", *SMALL_CLUSTER_ARGUMENTS, *up_arguments)
    if "--kafka" not in sys.argv:
        with cluster:
            yield cluster
        return
    kafka_peer = SCRIPT_DIRECTORY.parent / "kafka-peer/kafka-peer"
    environment = os.environ | {"KAFKA_BASE_PORT": str(port + 990), "KAFKA_HEAP": "512m"}
    try:
        cluster.bootstrap = subprocess.check_output([kafka_peer, "start", directory / "kafka", "3"], env=environment, text=True).strip()
        cluster.port = port + 991
        yield cluster
    finally:
        subprocess.run([kafka_peer, "stop", directory / "kafka"], env=environment)
