"""Re-exports the support code of ../fleet and ../guards, and adds helpers for the scripts of this directory."""
import re
import subprocess
import sys
from pathlib import Path

sys.path[:0] = [str(Path(__file__).absolute().parent.parent / name) for name in ("fleet", "guards")]
import support as wire
from fleet_support import Cluster, VerifiedLoad, print_line, run_script, wait_until

SMALL_CLUSTER_ARGUMENTS = ("--controllers", 1, "--set=broker/memory.bytes=1536MiB")


def run_remote_command(cluster, *arguments):
    """Runs the command as an operator's machine would, with a settings file instead of --dir."""
    result = subprocess.run([cluster.launcher, *map(str, arguments), "--config", cluster.directory / "nodes/controller-0/node.properties"],
                            capture_output=True, text=True, timeout=200)
    print_line(f"{arguments}: exit_code={result.returncode} stdout={result.stdout.strip()!r} stderr={result.stderr.splitlines()[-1:]}")
    return result


def get_buffered_bytes(cluster, node_name="broker-0"):
    page = cluster.fetch_page(node_name, "/metrics") or ""
    return {name: int(float(value)) for name, value in re.findall(r'tidelog_kafka_buffered_bytes{direction="(\w+)"} (\S+)', page)}
