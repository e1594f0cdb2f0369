#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# SCRAM users fill the entries of a cluster of OLD_LAUNCHER, and five are deleted. After a rolling upgrade, `finish-upgrade` and
# `abandon-wal` must succeed. --control deletes 50 users, which frees more than the reserve of 4 KiB.
import itertools
import os
import sys

sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "outages"))
from confluent_kafka.admin import ScramCredentialInfo, ScramMechanism, UserScramCredentialDeletion, UserScramCredentialUpsertion
from loss_support import *


def check_upgrade(cluster, is_control):
    def alter_users(alterations):
        for future in admin.alter_user_scram_credentials(alterations).values():
            future.result(60)

    launcher, cluster.launcher = cluster.launcher, os.environ["OLD_LAUNCHER"]
    cluster.start_cluster(2, 1, SETTINGS)
    admin, user_numbers = cluster.create_admin(), itertools.count()
    credential = ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096)
    for user_count in (500, 20, 1):
        try:
            for _ in range(100):
                alter_users([UserScramCredentialUpsertion(str(next(user_numbers)).ljust(200, "x"), credential, b"password") for _ in range(user_count)])
        except KafkaException as exception:
            log_line(f"{user_count=}: {str(exception)[:200]}")
    alter_users([UserScramCredentialDeletion(str(number).ljust(200, "x"), credential.mechanism) for number in range(50 if is_control else 5)])
    cluster.launcher = launcher
    for role, node_id in (("volume-service", 0), ("controller", 0), ("broker", 0), ("broker", 1)):
        cluster.run_command("restart", role, node_id, logs=False).check_returncode()
    upgrade_exit_code = cluster.run_command("finish-upgrade").returncode
    for topic in TOPICS:
        cluster.create_topic(topic)
    place_topics(cluster)
    cluster.send_records("payments", [b"before"])
    abandon_exit_code = cluster.run_command("abandon-wal", destroy_wal(cluster, 1), "--confirm").returncode
    return (BUG if upgrade_exit_code or abandon_exit_code else HOLDS), f"{upgrade_exit_code=} {abandon_exit_code=}"


run_reproduction(check_upgrade)
