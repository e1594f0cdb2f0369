#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# comparison-3, and comparison-4 with --outage.
# Idempotent producers each send one record to every partition. Their connections lose the responses, so they retry on new ones after their
# request timeout, when the records are uploaded. Each then makes two further calls. --control loses nothing.
# --outage pauses the object service from the upload until the calls end, for at most 60 s. --kill kills the broker instead of waiting.
# The environment may set LIBRARY, PRODUCER_COUNT, PARTITION_COUNT, and GO_SENDER, which is a build of wide_sender.go.
import select
import signal
import subprocess
import threading
from collections import Counter

from comparison_support import *
from support import wait_until

LIBRARY = os.environ.get("LIBRARY", "kafkajs")
HAS_OUTAGE, KILLS_BROKER = "--outage" in sys.argv, "--kill" in sys.argv
PRODUCER_COUNT = int(os.environ.get("PRODUCER_COUNT", 1))
PARTITION_COUNT = int(os.environ.get("PARTITION_COUNT", 1 if HAS_OUTAGE else 3000))
PLATFORMATIC_DIRECTORY = SOURCE_DIRECTORY / "../../.tools/platformatic"
COMMANDS = {"kafkajs": ["node", SOURCE_DIRECTORY / "wide_sender.cjs"],
            "platformatic": [PLATFORMATIC_DIRECTORY / "bin/node", SOURCE_DIRECTORY / "wide_sender.cjs"],
            "kafka-python": [sys.executable, SOURCE_DIRECTORY / "wide_sender.py"]}


def count_records(cluster):
    consumer, counts, finished = cluster.create_consumer(), Counter(), set()
    consumer.assign([TopicPartition("events", index, 0) for index in range(PARTITION_COUNT)])
    while len(finished) < PARTITION_COUNT:
        message = consumer.poll(30)
        if message.error():
            finished.add(message.partition())
        else:
            counts[message.key().decode(), message.partition()] += 1
    consumer.close()
    return counts


def retry_after_upload():
    with Cluster(broker_count=2 if KILLS_BROKER else 1) as cluster:
        cluster.create_topic("events", PARTITION_COUNT)
        senders = {f"{library}-{index}": subprocess.Popen(
            [*(COMMANDS.get(library) or [os.environ["GO_SENDER"]]), library, cluster.bootstrap, str(PARTITION_COUNT)],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=open(f"{sys.argv[3]}/{library}-{index}.log", "w"), text=True, bufsize=1,
            env=os.environ | {"NODE_PATH": str(PLATFORMATIC_DIRECTORY / "node_modules")})
            for library in LIBRARY.split() for index in range(PRODUCER_COUNT)}
        outcomes = {}

        def start_calls(call_name):
            for name, sender in senders.items():
                sender.stdin.write(f"{name}:{call_name}\n")

        def await_calls(call_name):
            for name, sender in senders.items():
                if not select.select([sender.stdout], [], [], 120)[0]:
                    raise TimeoutError(f"sender={name} had no result in 120 s")
                outcomes[f"{name}:{call_name}"] = sender.stdout.readline().strip()
            print_event(call_name, Counter((name.rsplit("-", 1)[0], outcomes[f"{name}:{call_name}"]) for name in senders))

        start_calls("first")
        await_calls("first")
        if set(outcomes.values()) != {"0"}:
            raise RuntimeError(f"The first calls failed: outcomes={outcomes}")
        if not IS_CONTROL:
            time.sleep(5)  # The upload at flush.interval.ms then precedes the request timeout.
            port = cluster.nodes["broker-0"]["address"].split(":")[1]
            client_ports = [line.split()[2].split(":")[-1] for line in run_command("ss", "-Htn", "state", "established", f"dport = :{port}").splitlines()]
            set_packet_rules(f"tcp sport {port} tcp dport {{ {', '.join(client_ports)} }} ip length > 72 drop")
            if not KILLS_BROKER:  # KafkaJS keeps a connection after a timeout.
                threading.Timer(29, set_packet_rules, [f"tcp dport {port} tcp sport {{ {', '.join(client_ports)} }} reject with tcp reset"]).start()
        flush_count = cluster.count_flushes()
        start_calls("unanswered")
        if KILLS_BROKER:
            time.sleep(1)
            cluster.send_signal("broker-0", signal.SIGKILL)
        if HAS_OUTAGE:
            wait_until(lambda: cluster.count_flushes() > flush_count, 45, "an upload", 0.1)
            cluster.send_signal("object-service-0", signal.SIGSTOP)
            print_event("The object service is paused")
            wait_until(lambda: len(select.select([sender.stdout for sender in senders.values()], [], [], 0)[0]) == len(senders), 60)
            cluster.send_signal("object-service-0", signal.SIGCONT)
            print_event("The object service is resumed")
        await_calls("unanswered")
        print_event("REQUEST_TIMED_OUT count:", cluster.sum_metrics("REQUEST_TIMED_OUT"))
        set_packet_rules()
        for call_name in ("next", "last"):
            start_calls(call_name)
            await_calls(call_name)
        counts = count_records(cluster)
    failed_count = sum(outcome != "0" for outcome in outcomes.values())
    lost_count = sum(not counts[key, index] for key, outcome in outcomes.items() if outcome == "0" for index in range(PARTITION_COUNT))
    duplicate_count = sum(count > 1 for count in counts.values())
    return failed_count + lost_count + duplicate_count > 0, f"{failed_count} of {len(outcomes)} calls failed, {lost_count} records were lost, and {duplicate_count} were stored twice"


run_in_sandbox(retry_after_upload)
