#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A member commits with a retention time of 30 days on an upgraded broker, and leaves. After offsets.retention.minutes, the broker
# returns to $OLD_LAUNCHER. The offset must remain. With --control, the broker is never upgraded.
import time

from releases import DAY_MS, NEW_LAUNCHER, OLD_LAUNCHER, MixedCluster, commit_as_member
from support import IS_CONTROL, BrokerConnection, TopicPartition, run_scenario


def run_test():
    with MixedCluster({"memory.bytes": "2GiB", "offsets.retention.minutes": 1}) as cluster:
        cluster.create_topic("events")
        assert cluster.create_consumer().committed([TopicPartition("events", 0)], 30)[0].offset < 0
        broker = cluster.list_brokers()[0]
        cluster.restart_broker(broker, OLD_LAUNCHER if IS_CONTROL else NEW_LAUNCHER)
        assert cluster.fetch_offset("reader", "events") == -1
        commit_as_member(BrokerConnection(cluster.bootstrap), "reader", "events", 1000, 30 * DAY_MS)
        time.sleep(65)
        assert cluster.fetch_offset("reader", "events") == 1000
        cluster.restart_broker(broker, OLD_LAUNCHER)
        cluster.fetch_offset("reader", "events")
        time.sleep(12)
        offset = cluster.fetch_offset("reader", "events")
        return offset != 1000, f"After the rollback, the group has the committed {offset=}; expected 1000"


run_scenario(run_test)
