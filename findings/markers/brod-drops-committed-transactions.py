#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# markers-1: a producer aborts one transaction and commits the next 20. A default brod consumer then reads the partition.
# --control commits all of them. --kafka runs Apache Kafka. Needs escript, and the ERL_LIBS of build-brod.sh.
from marker_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 1) as cluster:
        cluster.create_topic(TOPIC, 1)
        producer = create_producer(cluster.bootstrap, "writer")
        expected = [offset for index in range(22) for offset in write_transaction(producer, ["value"] * 5, is_control or index != 1)]
        expected += send_values(create_producer(cluster.bootstrap), ["end"])
        assert [message.offset() for message in read_topic(cluster.bootstrap, TOPIC, 1)] == expected, "librdkafka read other offsets"
        received = read_with_brod(directory, cluster.bootstrap, expected[-1])
        assert expected[-1] in received, "brod did not reach the last record"
        return int(received != expected), f"brod received {len(received)} of {len(expected)} committed records: {received[:10]}"


run_script(run_scenario)
