"""Shared by the scripts that use a local cluster. Each takes LAUNCHER PORT DIRECTORY [--control]."""
import os
import subprocess
import sys
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.path[:0] = [str(SCRIPT_DIRECTORY.parent / name) for name in ("coordinators", "record")]
from sandbox import create_java_command
from support import BUG, HOLDS, UNKNOWN, Cluster, ProtocolClient, encode_string, run_script


def build_java_command(source_name, *arguments):
    if "KAFKA_CLASSPATH" not in os.environ:
        os.environ["KAFKA_CLASSPATH"] = subprocess.check_output([SCRIPT_DIRECTORY / "../kafka-peer/kafka-peer", "classpath"], text=True).strip()
    return create_java_command(SCRIPT_DIRECTORY / source_name, *arguments)


def count_race_outcomes(cluster, scenario, round_count, control):
    """Runs a scenario of ConfigRaces.java, and returns the count of each outcome."""
    command = build_java_command("ConfigRaces.java", cluster.bootstrap, scenario, round_count, *(["--control"] if control else []))
    with open(cluster.root / "clients.log", "a") as log_file:
        output = subprocess.check_output(command, text=True, stderr=log_file, timeout=150)
    counts_by_outcome = {outcome: int(count) for outcome, count in map(str.split, output.splitlines())}
    print(f"{scenario}: {counts_by_outcome}", flush=True)
    return counts_by_outcome
