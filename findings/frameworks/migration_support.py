"""Runs the steps of docs/migration.md, which it reads beside LAUNCHER, from one Kafka broker to Tidelog."""
import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import SMALL_CLUSTER_ARGUMENTS, Cluster, create_java_command, print_line, read_topic, run_script, wait_until

KAFKA_PEER = SOURCE_DIRECTORY.parent / "kafka-peer/kafka-peer"
TOOL_CLASSES = {"consumer-groups": "consumer.group.ConsumerGroupCommand", "get-offsets": "GetOffsetShell", "configs": "ConfigCommand",
                "console-consumer": "consumer.ConsoleConsumer", "transactions": "TransactionsCommand", "groups": "GroupsCommand",
                "streams-groups": "streams.StreamsGroupCommand", "topics": "TopicCommand", "console-producer": "ConsoleProducer"}


class Migration:
    def __init__(self, launcher, port, directory, source_bootstrap, cluster):
        self.directory, self.source_bootstrap, self.cluster = directory, source_bootstrap, cluster
        self.java, self.processes = create_java_command(directory), []
        guide = (Path(launcher).parent / "docs/migration.md").read_text()
        guide = guide.replace("kafka.example.com:9092", source_bootstrap).replace("tidelog.example.com:9092", cluster.bootstrap)

        def find_blocks(language):
            return re.findall(f"^```{language}\n(.*?)^```", guide.replace(":8083", f":{port + 980}"), re.S | re.M)

        scripts = dict(zip(("check-copy", "add-missing-offsets", "exclude-from-mirror", "reset-copy"), find_blocks("bash")))
        scripts |= {f"kafka-{name}.sh": f'#!/bin/sh\nexec "{KAFKA_PEER}" tool {class_name} "$@"\n' for name, class_name in TOOL_CLASSES.items()}
        (directory / "bin").mkdir(exist_ok=True)
        for name, text in scripts.items():
            (directory / "bin" / name).write_text(text)
            (directory / "bin" / name).chmod(0o755)
        os.environ["PATH"] = f"{directory}/bin:{os.environ['PATH']}"
        (directory / "mm2.properties").write_text(find_blocks("properties")[0])
        self.preparation_commands = find_blocks("sh")[0]
        self.prepare_cluster()

    def prepare_cluster(self):
        assert self.run_command("sh", "-c", self.preparation_commands).returncode == 0, "Step 1 of the guide failed"

    def run_command(self, *arguments):
        return subprocess.run(arguments, cwd=self.directory, capture_output=True, text=True, timeout=300)

    def start_java(self, log_name, *arguments):
        self.processes.append(subprocess.Popen([*self.java, *arguments], stdout=open(self.directory / f"{log_name}.log", "a"), stderr=subprocess.STDOUT))
        return self.processes[-1]

    def start_mirror(self):
        return self.start_java("mirror", "org.apache.kafka.connect.mirror.MirrorMaker", self.directory / "mm2.properties", "--clusters", "tidelog")


@contextlib.contextmanager
def start_migration(launcher, port, directory, *up_arguments, broker_count=1):
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.update(KAFKA_BASE_PORT=str(port + 990), KAFKA_HEAP="400m")
    migration = None
    try:
        source_bootstrap = subprocess.check_output([KAFKA_PEER, "start", directory / "kafka", "1"], text=True).strip()
        with Cluster(launcher, port, directory / "cluster", "--brokers", broker_count, *SMALL_CLUSTER_ARGUMENTS, *up_arguments) as cluster:
            migration = Migration(launcher, port, directory, source_bootstrap, cluster)
            yield migration
    finally:
        for process in migration.processes if migration else []:
            process.kill()
        subprocess.run([KAFKA_PEER, "stop", directory / "kafka"])
