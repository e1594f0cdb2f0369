#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# comparison-1: a KafkaJS transaction aborts because one of its two records is too large. The next one repeats the other record and commits.
# With --control, the application aborts after a successful send. SERVER=kafka runs the same steps on Apache Kafka.
import json
import subprocess

from comparison_support import *


def repeat_transaction():
    with start_server() as address:
        outcomes = json.loads(subprocess.check_output(["node", SOURCE_DIRECTORY / "kafkajs_calls.cjs", address, "transaction", *sys.argv[4:]], timeout=90))
        time.sleep(2)
        committed = read_keys(address, "read_committed")
    if "first" not in committed.values() or "error" not in outcomes[1]:
        raise RuntimeError(f"Expected a commit and an abort: outcomes={outcomes}")
    return "offset" in outcomes[2] and "order" not in committed.values(), f"the transactions ended with {outcomes}, and read_committed returns {committed}"


run_in_sandbox(repeat_transaction)
