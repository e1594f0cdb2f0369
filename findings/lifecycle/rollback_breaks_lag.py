#!/usr/bin/env python3
"""A broker that returns to OLD_LAUNCHER (8f42828f) reports no consumer lag while it owns a record of type 10,000.

A static member stops just before the upgraded broker restarts, so the coordinator stores that member's timer.
With --control, the member is dynamic and leaves its group.
"""
import os
import sys
import urllib.request

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

SESSION_TIMEOUT_SECONDS = 45
EXPECTED_LAGS = {"billing": 90, "audit": 80}


def check_lag(cluster, is_control):
    def fetch_lags():
        try:
            response = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:{cluster.port + 6}/metrics/lag", timeout=20)
        except OSError as error:
            return repr(error)
        return {group: float(lag) for group, lag in re.findall(r'(?m)^tidelog_consumer_lag\{.*group="(\w+)".*} (\S+)', response.read().decode())}

    def restart_roles(launcher, *roles):
        cluster.launcher = launcher
        for role in roles:
            cluster.run_command("restart", role, "--all", logs=False).check_returncode()

    new_launcher = cluster.launcher
    old_launcher = cluster.launcher = os.environ.get("OLD_LAUNCHER") or str(Path(new_launcher).resolve().parent / ".tools/rolling-release/tidelog")
    cluster.start_cluster(1, 1, {"broker/memory.bytes": "1536MiB"})
    cluster.create_topic("orders")
    cluster.send_records("orders", [b"order"] * 100)
    restart_roles(new_launcher, "controller", "broker")
    config = {"bootstrap.servers": cluster.bootstrap, "enable.auto.commit": False, "log_level": 0, "session.timeout.ms": SESSION_TIMEOUT_SECONDS * 1000}
    auditor = Consumer({**config, "group.id": "audit"})
    auditor.commit(offsets=[TopicPartition("orders", 0, 20)], asynchronous=False)
    member = Consumer({**config, "group.id": "billing", **({} if is_control else {"group.instance.id": "billing-0"})})
    member.subscribe(["orders"])
    assert wait_until(lambda: (member.poll(0.5), member.assignment())[1], 60)
    member.commit(offsets=[TopicPartition("orders", 0, 10)], asynchronous=False)
    member.close()
    restart_roles(new_launcher, "broker")
    time.sleep(3)
    assert wait_until(lambda: fetch_lags() == EXPECTED_LAGS, 20), fetch_lags()
    restart_roles(old_launcher, "broker", "controller")
    if wait_until(lambda: fetch_lags() == EXPECTED_LAGS, 2 * SESSION_TIMEOUT_SECONDS, 2):
        return HOLDS, "The lag is right after the rollback"
    restart_roles(old_launcher, "broker")
    time.sleep(15)
    log_line(cluster.search_log("broker-0", "UnknownRecordType")[-1:])
    status_code = cluster.run_command("status", "--check").returncode
    return BUG, (f"After the rollback, two session timeouts and another restart, /metrics/lag has {fetch_lags()} instead of {EXPECTED_LAGS}. "
                 f"OffsetFetch returns {auditor.committed([TopicPartition('orders', 0)], 30)[0].offset}, and status --check exits with {status_code}")


run_reproduction(check_lag)
