"""Re-exports the support code of ../pipelines, and lists the group consumers of this directory."""
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import *


def list_reader_commands(directory):
    commands = {name: [os.environ["GO_READER"], name] for name in ("franz-go", "kafka-go", "sarama", "sarama-newest")}
    commands |= {name.strip("@").split("/")[0]: ["node", SOURCE_DIRECTORY / "group_reader.cjs", name] for name in ("kafkajs", "@platformatic/kafka")}
    commands |= {name: [sys.executable, SOURCE_DIRECTORY / "group_reader.py", name] for name in ("kafka-python", "librdkafka-classic", "librdkafka-consumer")}
    commands["java"] = [*create_java_command(directory), SOURCE_DIRECTORY / "GroupReader.java", "consumer"]
    return {name: command for name, command in commands.items() if name not in os.environ.get("OMITTED_READERS", "").split()}
