#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# interop-5: KafkaJS producers start 200 keyed calls a second, without a move or a fault, and refresh their metadata every 2 s.
# --default-age waits for the default refresh after 5 minutes. --control has no refresh, and --kafka uses Apache Kafka.
import json

from interop_support import *

PARTITION_COUNT = 6


def count_reordered_records(values):
    """Counts the records whose first copy follows that of a later call's record with the same key."""
    last_call_indexes, reordered_count = {}, 0
    for value in dict.fromkeys(values):
        call_index, key = map(int, value.split(b":"))
        reordered_count += call_index < last_call_indexes.get(key, 0)
        last_call_indexes[key] = max(call_index, last_call_indexes.get(key, 0))
    return reordered_count


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    os.environ.setdefault("NODE_PATH", str(SOURCE_DIRECTORY / "../../.tools/node_modules"))
    options = {} if is_control else {"durationSeconds": 310} if "--default-age" in sys.argv else {"metadataMaxAge": 2000}
    cases = {"first": options, "second": options, "one-in-flight": options | {"maxInFlightRequests": 1}}
    with start_cluster(launcher, port, directory, "--set=balancer.enabled=false") as cluster:
        for name in cases:
            cluster.create_topic(name, PARTITION_COUNT)
        processes = {name: subprocess.Popen(["node", SOURCE_DIRECTORY / "kafkajs_producer.cjs", cluster.bootstrap, name, json.dumps(options)],
                                            stdout=subprocess.DEVNULL, stderr=open(directory / f"{name}.log", "w")) for name, options in cases.items()}
        reordered_counts = {}
        for name, process in processes.items():
            assert process.wait(400) == 0, f"The producer {name} failed"
            values = [message.value() for message in read_topic(cluster.bootstrap, name, PARTITION_COUNT)]
            reordered_counts[name] = count_reordered_records(values)
            print_line(f"{name}: record_count={len(values)} duplicate_count={len(values) - len(set(values))}")
        return int(any(reordered_counts.values())), f"Records stored after a later one of their key: {reordered_counts}"


run_script(run_scenario)
