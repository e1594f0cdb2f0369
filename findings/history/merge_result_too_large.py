#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A merge's result lists every aborted transaction of its extents, and the controller refuses a command above 4 MiB. After
# an object store outage beside producers that keep aborting, each merge of that broker fails. The settings are defaults,
# except for a faster object service. The bug does not show if a poll for jobs falls within the upload of the backlog.
# With --control, a fifth as many transactions abort.
import os
import subprocess
import time
from pathlib import Path

from support import IS_CONTROL, Cluster, print_event, run_scenario, wait_until

PARTITION_COUNT = 1000
PRODUCER_COUNT = 8
TRANSACTION_COUNT = 40 if IS_CONTROL else 200


def run_transactions(cluster):
    directory = Path(__file__).resolve().parent
    class_path = subprocess.check_output([directory / "../kafka-peer/kafka-peer", "classpath"], text=True).strip()
    java = os.readlink(f"/proc/{cluster.find_process_id('broker-0')}/exe")
    subprocess.run([java, "-Xmx512m", "-XX:+UseSerialGC", "-cp", class_path, directory / "EndTransactions.java", cluster.bootstrap,
                    *map(str, (PARTITION_COUNT, PRODUCER_COUNT, TRANSACTION_COUNT)), "abort"],
                   check=True, timeout=150, capture_output=True)


def run_test():
    with Cluster({"object.service.latency.ms": 5}) as cluster:
        cluster.create_topic("events", PARTITION_COUNT)
        cluster.run_command("fault", "object-service", "--unavailable", "true").check_returncode()
        run_transactions(cluster)
        print_event(f"transaction_count={PRODUCER_COUNT * TRANSACTION_COUNT} have ended")
        cluster.run_command("fault", "object-service", "--unavailable", "false").check_returncode()
        wait_until(lambda: cluster.count_jobs("Compaction", "failed") >= 2, 60)
        print_event([line[-200:] for line in cluster.read_log("broker-0").splitlines() if "exceeds the limit" in line][-1:])
        counts = cluster.count_jobs("Compaction"), cluster.count_jobs("Compaction", "failed")
        assert sum(counts), "No merge has run"
        return counts[1] >= 2, f"expected every merge to succeed, got (succeeded, failed)={counts}"


run_scenario(run_test)
