#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-8: a KafkaJS producer with acks=0 sends for 20 s, and its partitions move once after 8 s. --control leaves out the move.
from interop_support import *

TOPIC, PARTITION_COUNT = "events", 6


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("NODE_PATH", str(SOURCE_DIRECTORY / "../../.tools/node_modules"))
    with start_cluster(launcher, port, directory, "--set=balancer.enabled=false") as cluster:
        cluster.create_topic(TOPIC, PARTITION_COUNT)
        process = subprocess.Popen(["node", SOURCE_DIRECTORY / "kafkajs_producer.cjs", cluster.bootstrap, TOPIC, '{"acks": 0}'],
                                   stdout=open(directory / "calls.txt", "w"), stderr=open(directory / "producer.log", "w"))
        time.sleep(8)
        leader_ids = cluster.get_leader_ids(TOPIC)
        broker_ids = sorted(set(leader_ids.values()))
        if not is_control:
            reassign_partitions(cluster.port, TOPIC, {index: broker_ids[broker_ids.index(leader_id) - 1] for index, leader_id in leader_ids.items()})
        assert process.wait(120) == 0, "The producer failed"
        sent = [f"{call_index}:{index}".encode() for call_index in (directory / "calls.txt").read_text().split() for index in range(10)]
        stored = {message.value() for message in read_topic(cluster.bootstrap, TOPIC, PARTITION_COUNT)}
        lost_count, last_lost_count = (sum(value not in stored for value in values) for values in (sent, sent[-1000:]))
        return int(last_lost_count > 0), f"{lost_count} of {len(sent)} records of resolved calls are missing, and {last_lost_count} of the last 1000"


run_script(run_scenario)
