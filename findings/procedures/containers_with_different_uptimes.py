#!/usr/bin/env python3
"""The scenario and the checks of containers_on_three_hosts_stop_retention.py, on hosts that booted a minute apart.

Each broker has its own uptime from a time namespace. A mounted file hides that namespace's offsets, because a kernel of its own would have none.
"""
import runpy
import sys
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parent / "../coordinators"))
from support import Cluster

start_cluster = Cluster.__enter__


def start_with_different_uptimes(cluster):
    offsets_file = cluster.root / "timens_offsets"
    offsets_file.write_text("monotonic 0 0\nboottime 0 0\n")
    for broker_id in (0, 1):
        wrapper = cluster.root / f"broker-{broker_id}.sh"
        inner_wrapper = wrapper.with_suffix(".inner.sh")
        inner_wrapper.write_text(f"mount --bind {offsets_file} /proc/$$/timens_offsets && {wrapper.read_text()}")
        wrapper.write_text(f'exec unshare --time --monotonic={60 * (broker_id + 1)} sh {inner_wrapper} "$@"\n')
    return start_cluster(cluster)


Cluster.__enter__ = start_with_different_uptimes
runpy.run_path(str(Path(__file__).with_name("containers_on_three_hosts_stop_retention.py")))
