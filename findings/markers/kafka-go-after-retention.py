#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A read_committed kafka-go group has read all records of one transaction. Retention then deletes them, and new records follow.
# --delete-records uses DeleteRecords instead. --control keeps the records. COMMITTED_READER is the program of committed_reader.go.
from marker_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    uses_retention = not is_control and "--delete-records" not in sys.argv
    with start_cluster(launcher, port, directory, "--brokers", 1, *FAST_MAINTENANCE_ARGUMENTS) as cluster:
        admin, partition = cluster.create_admin(), TopicPartition(TOPIC, 0)
        admin.create_topics([NewTopic(TOPIC, 1, 1, config={"retention.ms": "25000"} if uses_retention else {})])[TOPIC].result()
        producer = create_producer(cluster.bootstrap, "writer")
        with start_reader(directory, "reader", [os.environ["COMMITTED_READER"], cluster.bootstrap, TOPIC, "readers", "0", "0"]) as list_records:
            write_transaction(producer, ["old"] * 10)
            assert wait_until(lambda: (0, 9) in list_records(), 20), "The first transaction was not read"
            time.sleep(1)
            if "--delete-records" in sys.argv and not is_control:
                admin.delete_records([TopicPartition(TOPIC, 0, 11)])[partition].result()
            assert is_control or wait_until(lambda: admin.list_offsets({partition: OffsetSpec.earliest()})[partition].result().offset == 11, 330), \
                "The log start offset did not reach 11"
            time.sleep(12)  # Exceeds the default MaxWait of 10 s.
            expected = {(0, offset) for offset in write_transaction(producer, ["new"] * 10)}
            wait_until(lambda: expected <= set(list_records()), 45)
            missing_count = len(expected - set(list_records()))
            return int(missing_count > 0), f"kafka-go did not receive {missing_count} of 10 new records in 45 s"


run_script(run_scenario)
