"""Re-exports the support code of ../pipelines, and writes transactions."""
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import *
from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic, OffsetSpec

TOPIC = "events"


def create_producer(bootstrap, transactional_id=None):
    producer = Producer({"bootstrap.servers": bootstrap, "enable.idempotence": True, "log_level": 0,
                         **({"transactional.id": transactional_id} if transactional_id else {})})
    if transactional_id:
        producer.init_transactions(60)
    return producer


def send_values(producer, values, topic=TOPIC, partition=0):
    """Returns the acknowledged offsets."""
    offsets = []
    for value in values:
        producer.produce(topic, value, partition=partition, on_delivery=lambda error, message: error or offsets.append(message.offset()))
    assert producer.flush(60) == 0 and len(offsets) == len(values), "A record was not acknowledged"
    return offsets


def write_transaction(producer, values, commits=True, topic=TOPIC, partition=0):
    """Returns the committed offsets."""
    producer.begin_transaction()
    offsets = send_values(producer, values, topic, partition)
    producer.commit_transaction(60) if commits else producer.abort_transaction(60)
    return offsets if commits else []


@contextlib.contextmanager
def start_reader(directory, name, command):
    """Yields a function that lists the (partition, offset) pairs that `command` has printed."""
    output_path = directory / f"{name}.out"
    process = subprocess.Popen(command, cwd=directory, stdout=open(output_path, "w"), stderr=open(directory / f"{name}.log", "w"))
    try:
        yield lambda: [tuple(map(int, line.split())) for line in output_path.read_text().split("\n")[:-1]]
    finally:
        process.kill()


def read_with_brod(directory, bootstrap, last_offset, *arguments):
    """Returns the offsets that brod delivers until last_offset, or in 30 s."""
    with start_reader(directory, "brod", ["escript", SOURCE_DIRECTORY / "brod_reader.escript", bootstrap, TOPIC, *arguments]) as list_records:
        wait_until(lambda: (0, last_offset) in list_records(), 30)
        return [offset for _, offset in list_records()]
