#!/usr/bin/env python3
"""`abandon-wal` fails, and the partitions stay offline, while SCRAM users fill the 4 MiB of the cluster's entries. --control creates no user."""
import itertools
import os
import sys

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from confluent_kafka.admin import ScramCredentialInfo, ScramMechanism, UserScramCredentialUpsertion
from loss_support import *


def fill_entries(cluster):
    admin, user_numbers = cluster.create_admin(), itertools.count()
    credential = ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096)
    for name_length, user_count in ((200, 500), (200, 20), (10, 1)):
        try:
            for _ in range(100):
                upsertions = [UserScramCredentialUpsertion(str(next(user_numbers)).ljust(name_length, "x"), credential, b"password") for _ in range(user_count)]
                for future in admin.alter_user_scram_credentials(upsertions).values():
                    future.result(60)
        except KafkaException as exception:
            log_line(f"{user_count=}: {str(exception)[:200]}")


def check_command(cluster, is_control):
    cluster.start_cluster(2, 1, SETTINGS)
    for topic in TOPICS:
        cluster.create_topic(topic, 40)
    place_topics(cluster)
    if not is_control:
        fill_entries(cluster)
    result = cluster.run_command("abandon-wal", destroy_wal(cluster, 1), "--confirm", "--force", logs=False)
    is_writable = bool(cluster.send_records("payments", [b"later"], timeout_seconds=10))
    return (HOLDS if is_writable else BUG if "the maximum is" in result.stdout else UNKNOWN), (
        f"exit_code={result.returncode} {is_writable=} {result.stdout.splitlines()[-1]}")


run_reproduction(check_command)
