#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# brod with min_bytes=1 and kafka-python without fetch sessions read a moved partition, with a quota and through an object store outage of 25 s.
# --control leaves out the outage and the quota. Needs escript, and the ERL_LIBS of ../markers/build-brod.sh.
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "markers"))
from marker_support import *

KAFKA_PYTHON_READER = """
import sys, kafka
consumer = kafka.KafkaConsumer("events", bootstrap_servers=sys.argv[1], auto_offset_reset="earliest", enable_incremental_fetch_sessions=False,
                               isolation_level="read_committed")
while True:  # After a throttled response, the consumer's iterator sleeps until the next metadata refresh.
    for records in consumer.poll(200).values():
        print("\\n".join(f"0 {record.offset}" for record in records), flush=True)
"""


def set_default_quota(port, bytes_per_second):
    """Sends AlterClientQuotas 0."""
    body = (struct.pack(">iih", 1, 1, 9) + b"client-id" + struct.pack(">hih", -1, 1, 18) + b"consumer_byte_rate"
            + struct.pack(">d??", bytes_per_second, False, False))
    with wire.KafkaConnection(port) as connection:
        connection.call_api(49, 0, body)


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 2, *FAST_MAINTENANCE_ARGUMENTS) as cluster:
        cluster.create_topic(TOPIC, 1)
        producer = create_producer(cluster.bootstrap, "writer")
        expected = [offset for index in range(40) for offset in write_transaction(producer, ["x" * 2000] * 100, commits=index % 3 != 1)]
        target_id = min(set(cluster.create_admin().list_topics(timeout=20).brokers) - {cluster.get_leader_ids(TOPIC)[0]})
        reassign_partitions(cluster.port, TOPIC, {0: target_id})
        assert wait_until(lambda: cluster.get_leader_ids(TOPIC)[0] == target_id, 30), "The partition did not move"
        time.sleep(6)
        if not is_control:
            set_default_quota(cluster.port, 400_000)
            cluster.send_signal("object-service-0", signal.SIGSTOP)
        with (start_reader(directory, "brod", ["escript", SOURCE_DIRECTORY / "brod_reader.escript", cluster.bootstrap, TOPIC, "1"]) as list_brod_records,
              start_reader(directory, "kafka-python", [sys.executable, "-c", KAFKA_PYTHON_READER, cluster.bootstrap]) as list_python_records):
            if not is_control:
                time.sleep(25)
                print_line(f"brod has {len(list_brod_records())} records at the end of the outage")
                cluster.send_signal("object-service-0", signal.SIGCONT)
            readers = [list_brod_records, list_python_records]
            wait_until(lambda: all((0, expected[-1]) in list_records() for list_records in readers), 120)
            received = [[offset for _, offset in list_records()] for list_records in readers]
        return int(received != [expected] * 2), f"brod and kafka-python received {list(map(len, received))} of {len(expected)} records"


run_script(run_scenario)
