#!/usr/bin/env python3
"""Checks erasure and a restore in a versioned bucket of a disposable Ceph. --control leaves versioning off.

VERSIONING_TIME=later enables versioning after the uploads, and VERSIONING_TIME=suspended suspends it then.
"""
import os
import sys
import xml.etree.ElementTree as ElementTree

sys.dont_write_bytecode = True
sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", name) for name in ("operator", "fleet")]
from ceph_support import LocalCeph
from support import *

ERASE_DEADLINE_SECONDS = 64
VALUE_PATTERN = re.compile(rb"<<[\w-]+>>")


def check_erasure(cluster, is_control):
    def send_request(path, *options):
        return subprocess.run(["curl", "--silent", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--config", "-",
                               "--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", *options, f"{settings['object.endpoints']}/tidelog{path}"],
                              input=f'user = "tidelog:{settings["object.secret.key"]}"'.encode(), capture_output=True).stdout

    def set_versioning(status):
        if not is_control:
            send_request("?versioning=", "--request", "PUT", "--header", "Content-Type: application/xml", "--data",
                         f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>")
            assert status.encode() in send_request("?versioning=")

    def read_bucket_values():
        versions = [(entry.findtext("{*}Key"), entry.findtext("{*}VersionId"))
                    for entry in ElementTree.fromstring(send_request("?versions=")).findall("{*}Version")]
        return {version: set(VALUE_PATTERN.findall(send_request(f"/{version[0]}?versionId={version[1]}"))) for version in versions}

    with LocalCeph(cluster.launcher, cluster.port, cluster.root_directory) as ceph:
        settings = dict(line.split("=", 1) for line in ceph.properties_file.read_text().splitlines() if line.startswith("object."))
        (settings_file := cluster.root_directory / "bucket.properties").write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        versioning_time = os.environ.get("VERSIONING_TIME", "start")
        if versioning_time != "later":
            set_versioning("Enabled")
        cluster.start_cluster(2, 1, {"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000, "history.compression.enabled": "false", "object.region": "us-east-1",
                                     "history.small.extent.bytes": 8192, "history.erase.deadline.ms": ERASE_DEADLINE_SECONDS * 1000}, ("--config", settings_file))
        topics, acknowledged = ("kept", "trimmed", "deleted"), {}
        for topic in topics:
            cluster.create_topic(topic, 2)
        for round_index in range(5):
            for topic in topics:
                for partition in range(2):
                    values = [f"<<{topic}-{partition}-{round_index}-{index}>>".encode() + b"x" * 500 for index in range(40 if partition else 2)]
                    acknowledged.setdefault((topic, partition), {}).update(cluster.send_records(topic, values, partition))
            time.sleep(1)
        time.sleep(8)
        if versioning_time != "start":
            set_versioning("Enabled" if versioning_time == "later" else "Suspended")
        admin = cluster.create_admin()
        admin.delete_topics(["deleted"])["deleted"].result(30)
        for future in admin.delete_records([TopicPartition("trimmed", 0, 5), TopicPartition("trimmed", 1, 101)]).values():
            future.result(30)
        expected = {(topic, partition): {offset: value for offset, value in values.items() if topic == "kept" or offset >= (5, 101)[partition]}
                    for (topic, partition), values in acknowledged.items() if topic != "deleted"}
        time.sleep(ERASE_DEADLINE_SECONDS + 5)
        live_values = {VALUE_PATTERN.match(value).group() for values in expected.values() for value in values.values()}
        bucket_values = read_bucket_values()
        assert live_values <= set().union(*bucket_values.values())
        unerased_counts = {version: len(values - live_values) for version, values in bucket_values.items() if values - live_values}
        exit_codes = [cluster.run_command(*arguments).returncode for arguments in (("status", "--check"), ("history", "verify", "--read-data"))]
        cluster.stop_node("controller-0")
        exit_codes += [cluster.restore_controller().returncode, cluster.run_command("restart", "controller", 0).returncode]
        missing_count = sum(count_missing(values, cluster.read_partition(*key)[0]) for key, values in expected.items())
        log_line(*cluster.search_log("broker-0", "WARN|ERROR")[-8:])
        cluster.stop_cluster()
    return (BUG if unerased_counts or missing_count or any(exit_codes) else HOLDS), f"unerased_counts={unerased_counts}, missing_count={missing_count}, exit_codes={exit_codes}"


run_reproduction(check_erasure)
