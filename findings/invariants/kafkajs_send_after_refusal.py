#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# An idempotent KafkaJS producer sends one call to two topics, of which one refuses its oversized record, and then sends further records.
# With --control, that record is small. SERVER=kafka runs the same steps on Apache Kafka.
import subprocess

from reset_support import IS_CONTROL, SCRIPT_DIRECTORY, read_keys, run_in_sandbox, start_server


def send_after_refusal():
    with start_server() as address:
        output = subprocess.check_output(["node", SCRIPT_DIRECTORY / "kafkajs_sender.cjs", address], text=True, timeout=90,
                                         input=f"first 10\nrefused {10 if IS_CONTROL else 2_000_000}\nnext\nlast\n")
        outcomes, stored = dict(zip(["first", "refused", "next", "last"], output.split(), strict=True)), read_keys(address, "read_uncommitted")
    return any(outcome.startswith("offset") and key not in stored.values() for key, outcome in outcomes.items()), f"the sends ended with {outcomes}, and the log has {stored}"


run_in_sandbox(send_after_refusal)
