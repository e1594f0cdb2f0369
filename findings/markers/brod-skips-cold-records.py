#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# markers-2: a default brod consumer reads 2,000 records without transactions after their partition has moved.
# --control leaves out the move, and --min-bytes sets min_bytes=1. --kafka runs Apache Kafka. Needs escript, and the ERL_LIBS of build-brod.sh.
from marker_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory, "--brokers", 2, *FAST_MAINTENANCE_ARGUMENTS) as cluster:
        cluster.create_topic(TOPIC, 1)
        producer = create_producer(cluster.bootstrap)
        expected = send_values(producer, ["value"] * 2000)
        if not is_control:
            target_id = min(set(cluster.create_admin().list_topics(timeout=20).brokers) - {cluster.get_leader_ids(TOPIC)[0]})
            reassign_partitions(cluster.port, TOPIC, {0: target_id})
            assert wait_until(lambda: cluster.get_leader_ids(TOPIC)[0] == target_id, 30), "The partition did not move"
            time.sleep(6)
        expected += send_values(producer, ["end"])
        received = read_with_brod(directory, cluster.bootstrap, expected[-1], *(["1"] if "--min-bytes" in sys.argv else []))
        assert expected[-1] in received, "brod did not reach the last record"
        return int(received != expected), f"brod received {len(received)} of {len(expected)} records, from offset {received[0]}"


run_script(run_scenario)
