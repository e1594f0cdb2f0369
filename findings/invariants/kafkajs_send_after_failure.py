#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# An idempotent KafkaJS producer loses a response, exhausts its default retries, and sends further records after the outage.
# With --control, the outage ends before the last retry. SERVER=kafka runs the same steps on Apache Kafka.
import subprocess

from reset_support import IS_CONTROL, SCRIPT_DIRECTORY, lose_responses, print_event, read_keys, run_in_sandbox, set_packet_rules, start_server


def send_after_failure():
    with start_server() as address:
        sender = subprocess.Popen(["node", SCRIPT_DIRECTORY / "kafkajs_sender.cjs", address], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        outcomes = {}
        for key in ("first", "unanswered", "next", "last"):
            if key == "unanswered":
                with lose_responses(address):
                    sender.stdin.write(key + "\n")
                if IS_CONTROL:
                    set_packet_rules()
            else:
                sender.stdin.write(key + "\n")
            outcomes[key] = sender.stdout.readline().strip()
            print_event(key, outcomes[key])
            set_packet_rules()
        stored = read_keys(address, "read_uncommitted")
    if not outcomes["first"].startswith("offset"):
        raise RuntimeError(f"The first send failed: outcomes={outcomes}")
    return any(outcome.startswith("offset") and key not in stored.values() for key, outcome in outcomes.items()), f"the sends ended with {outcomes}, and the log has {stored}"


run_in_sandbox(send_after_failure)
