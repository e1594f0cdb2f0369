#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-10: KafkaJS producers start 200 keyed calls a second, without a move or a fault, and use a new topic every 20 ms.
# --control adds no topic, and --kafka uses Apache Kafka.
import json

from interop_support import *

PARTITION_COUNT = 6
TOPICS = [f"events-{index}" for index in range(6)]


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("NODE_PATH", str(SOURCE_DIRECTORY / "../../.tools/node_modules"))
    options = json.dumps({"durationSeconds": 8} | ({} if is_control else {"topicIntervalMs": 20}))
    with start_cluster(launcher, port, directory, "--set=balancer.enabled=false") as cluster:
        for topic in TOPICS:
            cluster.create_topic(topic, PARTITION_COUNT)
        processes = {topic: subprocess.Popen(["node", SOURCE_DIRECTORY / "kafkajs_producer.cjs", cluster.bootstrap, topic, options],
                                             stdout=subprocess.DEVNULL, stderr=open(directory / f"{topic}.log", "w")) for topic in TOPICS}
        duplicate_counts = {}
        for topic, process in processes.items():
            assert process.wait(120) == 0, f"The producer of {topic} failed"
            values = [message.value() for message in read_topic(cluster.bootstrap, topic, PARTITION_COUNT)]
            duplicate_counts[topic] = len(values) - len(set(values))
        return int(any(duplicate_counts.values())), f"Records stored twice: {duplicate_counts}"


run_script(run_scenario)
