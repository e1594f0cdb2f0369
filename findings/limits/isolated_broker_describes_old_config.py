#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# record-3: a broker that is cut off from the controllers must not answer DescribeConfigs from its last view. The control has no cut.
import struct
import time

from confluent_kafka.admin import AlterConfigOpType, ConfigEntry, ConfigResource
from limits_support import *
from support import encode_string

NEW_RETENTION_MS = "999999999"


def describe_retention(address):
    """Returns retention.ms of TOPIC, or None if the broker refuses the request."""
    body = struct.pack(">ib", 1, 2) + encode_string(TOPIC) + struct.pack(">i", 1) + encode_string("retention.ms") + b"\0"
    try:
        reader = ProtocolClient([address]).send_request(address, 32, 1, body)
    except OSError:
        return None
    if reader.read_values("iih")[2]:
        return None
    reader.read_string()  # error_message
    reader.read_values("b")  # resource_type
    assert (reader.read_string(), reader.read_values("i"), reader.read_string()) == (TOPIC, 1, "retention.ms")
    return reader.read_string()


def reproduce_bug(launcher, port, directory, is_control):
    cluster = start_cluster(launcher, port, directory)
    if not is_control:
        cluster.filter_packets(["broker-1"], cluster.controllers, both_directions=True)
    time.sleep(10)
    admin = AdminClient(create_client_config(cluster))
    resource = ConfigResource("topic", TOPIC, incremental_configs=[
        ConfigEntry("retention.ms", NEW_RETENTION_MS, incremental_operation=AlterConfigOpType.SET)])
    admin.incremental_alter_configs([resource])[resource].result(30)
    time.sleep(10)
    retention_ms = describe_retention(cluster.get_kafka_address("broker-1"))
    return retention_ms not in (None, NEW_RETENTION_MS), f"10 s after the change to {NEW_RETENTION_MS}, broker 1 answered retention.ms={retention_ms}"


run_reproduction(reproduce_bug)
