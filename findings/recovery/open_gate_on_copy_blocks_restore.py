#!/usr/bin/env python3
"""`open-gate` on a copied controller with its own volume service starts a generation in the live cluster's bucket.

The live cluster reports nothing, and its later restore never ends. With --control, the copy runs without `open-gate`.
"""
from recovery_support import *


def read_settings(cluster, node_name):
    lines = (cluster.get_node_directory(node_name) / "node.properties").read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line and not line.startswith("#"))


def create_copy_settings(cluster, node_name):
    """Returns overrides for the data directory, and for the ports of the controller and the volume service."""
    def shift_ports(value):
        return re.sub(r"\b\d{4,5}\b", lambda match: str(cluster.port + 200 + (int(match.group()) - cluster.port) % 200), value)

    overrides = {key: shift_ports(value) for key, value in read_settings(cluster, node_name).items()
                 if key.endswith(".port") or key in ("controller.addresses", "volume.service.addresses")}
    return overrides | {"data.directory": cluster.root_directory / f"copy-{node_name}"}


def reproduce(cluster, is_control):
    cluster.start_cluster(broker_count=1, controller_count=1)
    ready_time = time.monotonic()
    cluster.create_topic("events")
    time.sleep(3)
    overrides = create_copy_settings(cluster, "controller-0")
    shutil.copytree(cluster.get_node_directory("controller-0") / "data", overrides["data.directory"])
    cluster.start_extra_node("volume-service", "copy-volumes", "volume-service-0", create_copy_settings(cluster, "volume-service-0"))
    copy_process = cluster.start_extra_node("controller", "copy", "controller-0", overrides)

    def run_on_copy(*arguments):
        result = run_program([cluster.launcher, "quorum", *arguments, "--config", cluster.root_directory / "copy.properties"], 30)
        log_line(result.stdout.strip())
        return result.stdout

    if not wait_until(lambda: "open-gate" in run_on_copy("status"), 40, 3):
        return UNKNOWN, "The copy did not report its missing mirror."
    if not is_control:
        run_on_copy("open-gate", "--confirm")
    time.sleep(8)
    run_on_copy("status")
    copy_process.kill()
    for index in range(30):
        cluster.create_topic(f"later-{index}")
    acknowledged = cluster.send_records("events", create_values(b"record", 1000))
    time.sleep(max(0, ready_time + 65 - time.monotonic()))  # Exceeds controller.backup.interval.ms.
    log_line("The exit code of `status --check` is", cluster.run_command("status", "--check", logs=False).returncode)
    cluster.stop_node("controller-0")
    cluster.clear_data_directory("controller-0")
    result = cluster.run_command("quorum", "restore", "--into", cluster.get_node_directory("controller-0") / "data", timeout_seconds=50)
    if result.returncode:
        return BUG, f"The live cluster's restore ended with exit code {result.returncode} (124 is a timeout of 50 s)."
    cluster.run_command("up", "--detach", logs=False).check_returncode()
    missing_count = count_missing(acknowledged, cluster.read_partition("events")[0])
    return (BUG if missing_count else HOLDS), f"After the restore, {missing_count} of {len(acknowledged)} records are missing."


run_reproduction(reproduce)
