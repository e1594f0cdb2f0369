"""Gives each controller of a local cluster a tmpfs of its own. Importing this restarts the script in a mount namespace."""
import os
import sys

sys.dont_write_bytecode = True
if "IN_MOUNT_NAMESPACE" not in os.environ:
    os.environ["IN_MOUNT_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--user", "--map-root-user", "--mount", sys.executable, *sys.argv])
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "operator"))
from support import *

DISK_SIZE_BYTES = 96 << 20


def get_disk_directory(cluster, node_id):
    return cluster.get_node_directory(f"controller-{node_id}") / "disk"


def start_on_small_disks(cluster, controller_count, settings=None):
    cluster.start_cluster(1, controller_count, {"broker/memory.bytes": "1536MiB", **(settings or {})})
    cluster.run_command("down", logs=False)
    for node_id in range(controller_count):
        disk_directory = get_disk_directory(cluster, node_id)
        disk_directory.mkdir()
        run_program(["mount", "-t", "tmpfs", "-o", f"size={DISK_SIZE_BYTES}", "tmpfs", disk_directory]).check_returncode()
        shutil.move(disk_directory.with_name("data"), disk_directory)
        disk_directory.with_name("data").symlink_to(disk_directory / "data")
    cluster.run_command("up", "--detach", logs=False).check_returncode()


def fill_disk(cluster, node_id, free_bytes=0):
    with open(get_disk_directory(cluster, node_id) / "filler", "ab", buffering=0) as file:
        try:
            while file.write(bytes(1 << 20)):
                pass
        except OSError:
            file.truncate(max(0, file.tell() - free_bytes))


def free_disk(cluster, node_id):
    (get_disk_directory(cluster, node_id) / "filler").unlink(missing_ok=True)


def is_quorum_healthy(cluster):
    return cluster.run_command("quorum", "status", logs=False).returncode == 0
