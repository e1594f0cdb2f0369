#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# comparison-2: after a failed call, an idempotent KafkaJS producer sends another value of the same size. Each value ends with its CRC-32C.
# With --control, each ends with its CRC-32.
import json
import subprocess

from comparison_support import *


def send_frames():
    with start_server() as address:
        outcomes = json.loads(subprocess.check_output(["node", SOURCE_DIRECTORY / "kafkajs_calls.cjs", address, "checksum", *sys.argv[4:]], timeout=90))
        consumer = Consumer({"bootstrap.servers": address, "group.id": "reader", "enable.partition.eof": True, "log_level": 0})
        consumer.assign([TopicPartition("events", 0, 0)])
        stored = {}
        while not (message := consumer.poll(30)).error():
            stored[message.offset()] = message.value()[:-4].decode()
    if "offset" not in outcomes[0] or "error" not in outcomes[1]:
        raise RuntimeError(f"Expected a success and a failure: outcomes={outcomes}")
    return "offset" in outcomes[2] and outcomes[2]["text"] not in stored.values(), f"the sends ended with {outcomes}, and the log has {stored}"


run_in_sandbox(send_frames)
