#!/usr/bin/env python3
"""Replaces a leaked password as the README advises: deletes the user, and creates it again, while its producers are idle.

--control waits 3 s between the two calls.
"""
import secrets
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import Producer
from confluent_kafka import admin as admin_api
from pipeline_support import *

USERS = ("gateway", "a,b=c", "user@example.com", "first last")
MECHANISMS = ("PLAIN", "SCRAM-SHA-256")


def run_scenario(launcher, port, directory, is_control):
    password = os.environ["TIDELOG_KAFKA_ADMIN_PASSWORD"] = secrets.token_hex(16)
    with start_cluster(launcher, port, directory, f"--set=kafka.sasl.mechanisms={','.join(MECHANISMS)}", "--set=kafka.acl.allow.if.none=true") as cluster:
        config = {"bootstrap.servers": cluster.bootstrap, "security.protocol": "SASL_PLAINTEXT", "sasl.password": password, "log_level": 0}
        admin = admin_api.AdminClient(config | {"sasl.mechanism": "PLAIN", "sasl.username": "admin"})
        mechanism = admin_api.ScramMechanism.SCRAM_SHA_256

        def set_password(user, text):
            upsertion = admin_api.UserScramCredentialUpsertion(user, admin_api.ScramCredentialInfo(mechanism, 4096), text.encode())
            admin.alter_user_scram_credentials([upsertion])[user].result()

        def list_writers():
            writers = []
            for key, producer in producers.items():
                producer.produce("events", "value", on_delivery=lambda error, _, key=key: error or writers.append(key))
            for producer in producers.values():
                producer.flush(5)
            return writers

        admin.create_topics([admin_api.NewTopic("events", 1, 1)])["events"].result()
        for user in USERS:
            set_password(user, password)
        time.sleep(1)
        producers = {(user, name): Producer(config | {"sasl.mechanism": name, "sasl.username": user, "message.timeout.ms": 3000})
                     for user in USERS for name in MECHANISMS}
        writers = list_writers()
        assert len(writers) == len(producers), f"Only writers={writers} could write before the deletion"
        for user in USERS:
            admin.alter_user_scram_credentials([admin_api.UserScramCredentialDeletion(user, mechanism)])[user].result()
            time.sleep(3 * is_control)
            set_password(user, secrets.token_hex(16))
        time.sleep(5)
        writers = list_writers()
        return int(bool(writers)), f"{len(writers)} of {len(producers)} connections write with the deleted password: {writers}"


run_script(run_scenario)
