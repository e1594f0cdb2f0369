#!/usr/bin/env python3
"""Usage: transactional-ids-exceed-wal.py LAUNCHER PORT DIRECTORY [--control]

One broker with wal.capacity.bytes=128MiB is offered 80,000 transactional ids of 100 characters
(20,000 in the control), and is then killed and restarted. Every accepted id must work again.
"""
import signal
import struct
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from support import BUG, HOLDS, TRANSACTION, Cluster, ProtocolClient, encode_string, get_coordinator_partition, run_script

THREAD_COUNT = 32


def initialize_ids(address, names):
    """Returns the names for which InitProducerId succeeds."""
    client = ProtocolClient([address])
    return [name for name in names if client.send_request(address, 22, 1, encode_string(name) + struct.pack(">i", 60000)).read_values("ih")[1] == 0]


def check_restart(launcher, port, directory, control):
    with Cluster(launcher, port, directory, {"wal.capacity.bytes": "128MiB"}, broker_count=1, controller_count=1) as cluster:
        ProtocolClient([cluster.bootstrap]).find_coordinator("first", TRANSACTION)
        names = [f"app-{index}".ljust(100, "x") for index in range(20000 if control else 80000)]
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            accepted = sum(pool.map(lambda index: initialize_ids(cluster.bootstrap, names[index::THREAD_COUNT]), range(THREAD_COUNT)), [])
        print(f"accepted_count={len(accepted)}, problems={cluster.get_status().get('problems')}")
        cluster.send_signal(f"broker-{next(iter(cluster.broker_addresses))}", signal.SIGKILL)
        time.sleep(1)
        cluster.run_command("up", "--detach", timeout_seconds=30)
        pending = set({get_coordinator_partition(name): name for name in accepted[:5000]}.values())
        deadline = time.monotonic() + 90
        while pending and time.monotonic() < deadline:
            pending -= set(initialize_ids(cluster.bootstrap, pending))
            time.sleep(1)
        print(f"problems={cluster.get_status().get('problems')}", *cluster.find_log_lines("Abandoning")[-1:])
        return BUG if pending else HOLDS, f"{len(pending)} of 50 partitions of __transaction_state have no coordinator after the restart"


run_script(check_restart)
