"""Runs stock clients and `tidelog bench` on a local cluster, executes fault steps, and checks the traces."""
import argparse
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import time

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("launcher")
parser.add_argument("port")
parser.add_argument("directory", type=pathlib.Path)
parser.add_argument("steps", nargs="*", help="Names of the functions in STEPS, with arguments after colons")
parser.add_argument("--old-launcher", help="Creates the cluster, for the steps upgrade and roll_back")
parser.add_argument("--volume-services", default="3")
parser.add_argument("--set", action="append", default=[])
parser.add_argument("--tls", action="store_true")
parser.add_argument("--bench", default="--client light --record-rate 25000 --record-size 200 --partitions 300")
parser.add_argument("--duration", type=int, default=150, help="Seconds of bench load")
parser.add_argument("--catch-up", type=int, default=20, help="Seconds between the last send and the stop of the groups")
options = parser.parse_intermixed_args()
source_directory = pathlib.Path(__file__).resolve().parent
tools_directory = source_directory.parents[1] / ".tools"
directory, cluster_directory = options.directory, options.directory / "cluster"
default_launcher, node_launchers = options.old_launcher or options.launcher, {}
bootstrap = f"127.0.0.1:{options.port}"


def log_event(text):
    print(time.strftime("%T"), text, flush=True)


def run_command(*arguments, launcher=None):
    result = subprocess.run([launcher or default_launcher, *map(str, arguments), "--dir", cluster_directory],
                            capture_output=True, text=True, start_new_session=True)
    if result.returncode:
        log_event(f"COMMAND_FAILED {arguments}: {(result.stdout + result.stderr)[-900:]}")
    return result.stdout


def signal_node(node, number):
    log_event(f"{signal.Signals(number).name} {node}")
    try:
        os.kill(int((cluster_directory / "nodes" / node / "pid").read_text().split()[0]), number)
    except (ProcessLookupError, FileNotFoundError):
        log_event(f"NODE_HAD_EXITED {node}")


def start_nodes(*nodes):
    """Starts each node with its own release. Without nodes, starts all that are stopped."""
    for node in nodes:
        run_command("restart", *node.rsplit("-", 1), "--timeout", 120, launcher=node_launchers.get(node))
    if not nodes:
        run_command("up", "--detach")
    log_event(f"started {nodes}")


def kill_nodes(*nodes):
    for node in nodes:
        signal_node(node, signal.SIGKILL)
    time.sleep(3)
    start_nodes(*(nodes if options.old_launcher else ()))


def pause_nodes(seconds, *nodes):
    for node in nodes:
        signal_node(node, signal.SIGSTOP)
    time.sleep(float(seconds))
    for node in nodes:
        signal_node(node, signal.SIGCONT)


def copy_disk(node):
    signal_node(node, signal.SIGSTOP)
    shutil.rmtree(directory / f"old-{node}", ignore_errors=True)
    subprocess.run(["cp", "-a", "--sparse=always", cluster_directory / "nodes" / node / "data", directory / f"old-{node}"], check=True)
    signal_node(node, signal.SIGCONT)


def replace_disk(node, *other_nodes):
    """Kills the nodes, and gives the first its copied disk, or an empty one if it has no copy."""
    for victim in (node, *other_nodes):
        signal_node(victim, signal.SIGKILL)
    time.sleep(1)
    shutil.rmtree(cluster_directory / "nodes" / node / "data")
    if (directory / f"old-{node}").exists():
        (directory / f"old-{node}").rename(cluster_directory / "nodes" / node / "data")
    start_nodes()


def change_release(launcher, nodes):
    for node in nodes:
        node_launchers[node] = launcher
        start_nodes(node)


def finish_upgrade():
    global default_launcher
    default_launcher = options.launcher
    log_event(run_command("finish-upgrade"))


def kill_all_nodes():
    kill_nodes(*(f"{node['role']}-{node['id']}" for node in json.loads(run_command("status", "--json"))["nodes"] if node["pid"]))


def move_partitions(count):
    for _ in range(int(count)):
        run_command("move", random.choice(["txn", "compact", "large", "stamped", "homed"]), random.randrange(2), random.randrange(3))


STEPS = {
    "kill": kill_nodes, "kill_all": kill_all_nodes, "pause": pause_nodes, "restart": start_nodes, "move": move_partitions,
    "copy_disk": copy_disk, "replace_disk": replace_disk, "finish_upgrade": finish_upgrade,
    "stop": lambda *nodes: [signal_node(node, signal.SIGKILL) for node in nodes],
    "scale": lambda count: run_command("scale", count, "--timeout", 150),
    "upgrade": lambda *nodes: change_release(options.launcher, nodes),
    "roll_back": lambda *nodes: change_release(options.old_launcher, nodes),
    "objects_down": lambda value: run_command("fault", "object-service", "--unavailable", value),
    "healthy": lambda: run_command("status", "--check", "--wait", 90),
    "sleep": lambda seconds: time.sleep(float(seconds)),
}


def start_process(name, *command):
    return subprocess.Popen(command, stdout=open(directory / f"{name}.log", "w"), stderr=subprocess.STDOUT, start_new_session=name in ("bench", "java-scan", "java-load"),
                            env=os.environ | {"NODE_PATH": str(tools_directory / "node_modules")})


def start_java(mode):
    return start_process(f"java-{mode}", "java", "-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", f"{tools_directory}/kafka/lib/*",
                         source_directory / "Clients.java", mode, directory)


def wait_for_exit(process, seconds):
    try:
        return process.wait(seconds)
    except subprocess.TimeoutExpired:
        log_event(f"CLIENT_HUNG {process.args[-2:]}")
        process.kill()
        return 1


directory.mkdir(parents=True)
settings = ["wal.capacity.bytes=768MiB", "memory.bytes=3GiB", "broker.warmup.max.ms=0", "history.index.interval.ms=15000", *options.set]
java_config, librdkafka_config = {"bootstrap.servers": bootstrap}, {"bootstrap.servers": bootstrap}
if options.tls:
    certificate, key = directory / "certificate.pem", directory / "key.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=broker", "-addext",
                    "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate], check=True, capture_output=True)
    settings += [f"kafka.tls.certificate.file={certificate}", f"kafka.tls.key.file={key}"]
    java_config |= {"security.protocol": "SSL", "ssl.truststore.type": "PEM", "ssl.truststore.location": certificate}
    librdkafka_config |= {"security.protocol": "SSL", "ssl.ca.location": str(certificate)}
(directory / "java.properties").write_text("".join(f"{key}={value}\n" for key, value in java_config.items()))
(directory / "librdkafka.json").write_text(json.dumps(librdkafka_config))
processes = []
try:
    run_command("up", "--detach", "--port", options.port, "--volume-services", options.volume_services, *(f"--set={s}" for s in settings))
    start_java("create").wait()
    processes = [start_process(name, sys.executable, source_directory / "librdkafka_client.py", name, directory)
                 for name in ("ridempotent", "plainr", "rtxn", "group-rdkafka-0")] + [start_java("load")]
    if not options.old_launcher:
        processes.append(start_process("kafkajs", "node", source_directory / "kafkajs_client.js", directory))
    bench_arguments = options.bench.split() + (["--client-config", directory / "java.properties"] if options.tls else [])
    bench = start_process("bench", options.launcher, "bench", "--bootstrap", bootstrap, "--duration", str(options.duration), *bench_arguments)
    processes.append(bench)
    time.sleep(20)
    for step in options.steps:
        log_event(f"step {step}")
        step_name, *step_arguments = step.split(":")
        STEPS[step_name](*step_arguments)
        time.sleep(2)
    time.sleep(8)
    (directory / "stop-producers").touch()
    log_event("producers stop")
    for process in processes[:3]:
        wait_for_exit(process, 110)
    time.sleep(options.catch_up)
    (directory / "stop-consumers").touch()
    for process in processes[3:-1]:
        wait_for_exit(process, 100)
    wait_for_exit(start_java("scan"), 150)
    exit_code = subprocess.run([sys.executable, source_directory / "check_traces.py", directory]).returncode
    exit_code |= wait_for_exit(bench, options.duration + 60)
    log_event(f"bench exit code {bench.returncode}: {(directory / 'bench.log').read_text()[-1200:]}")
    log_event(run_command("history", "verify")[-300:])
    run_command("status", "--check", "--wait", 30)
finally:
    for process in processes:
        process.kill()
    run_command("down")
    for data_directory in cluster_directory.glob("nodes/*/data"):
        shutil.rmtree(data_directory)
log_event(f"exit code {exit_code}")
sys.exit(exit_code)
