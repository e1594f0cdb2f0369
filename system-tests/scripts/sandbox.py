"""A cluster of unchanged Tidelog processes, each in its own network namespace and with its own wall clock.

Needs root (or a user namespace), iproute2, nftables and, for wrong clocks, libfaketime.
"""
import collections
import glob
import json
import os
import secrets
import signal
import subprocess
import sys
import threading
import time
import traceback
import urllib.request
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
CLIENTS = "clients-0"


def enter_sandbox():
    """Runs this script again in private namespaces. All of its processes end when it exits."""
    if os.getppid() != 1 or "RECORD_SANDBOX" not in os.environ:
        os.environ.update(RECORD_SANDBOX="1", PYTHONDONTWRITEBYTECODE="1")
        if "KAFKA_CLASSPATH" not in os.environ:
            os.environ["KAFKA_CLASSPATH"] = run_command(SCRIPT_DIRECTORY / "../../bench/kafka-peer/kafka-peer", "classpath").strip()
        run_command(sys.argv[1], "--help", timeout=900)  # The sandbox has no route for a first build.
        user_options = [] if os.getuid() == 0 else ["--user", "--map-root-user"]
        os.execvp("unshare", ["unshare", *user_options, "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc",
                              "sh", "-c", '"$@"; exit $?', "sh", sys.executable, "-u", *sys.argv])


def run_reproduction(reproduce):
    """Calls reproduce(launcher, port, directory, control), which returns (bug_shown, description), and exits."""
    enter_sandbox()
    try:
        shown, description = reproduce(sys.argv[1], int(sys.argv[2]), Path(sys.argv[3]).resolve(), "--control" in sys.argv)
        print(("BUG: " if shown else "HOLDS: ") + description)
        os._exit(1 if shown else 0)
    except Exception as error:
        traceback.print_exc()
        print(f"INCONCLUSIVE: {error!r}")
        os._exit(2)


def run_command(*words, check=True, timeout=120):
    result = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=timeout)
    if check and result.returncode:
        raise RuntimeError(f"{words} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def find_java_tool(name):
    return (sorted(glob.glob(f"/usr/lib/jvm/*25*/bin/{name}")) or [name])[0]


def create_java_command(*arguments, class_directory="."):
    return [find_java_tool("java"), "-Xmx1g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData",
            "--enable-native-access=ALL-UNNAMED", "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS", "-Dorg.slf4j.simpleLogger.showShortLogName=true",
            "-Dorg.slf4j.simpleLogger.log.org.apache.kafka.common=warn",
            "-cp", f"{class_directory}:{os.environ['KAFKA_CLASSPATH']}", *map(str, arguments)]


def wait_until(condition, timeout_seconds, description=None):
    """Returns the condition's first true value. After the timeout, raises if description is given."""
    deadline = time.monotonic() + timeout_seconds
    while not (value := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    if not value and description:
        raise TimeoutError(f"Waited {timeout_seconds} s for {description}")
    return value


class Cluster:
    def __init__(self, launcher, port, directory, settings=None, broker_count=3, controller_count=3,
                 volume_service_count=1, wrong_clocks=False, reader_count=0):
        self.launcher, self.port, self.directory = Path(launcher).resolve(), port, Path(directory).resolve()
        self.wrong_clocks = wrong_clocks
        self.brokers = [f"broker-{index}" for index in range(broker_count)]
        self.controllers = [f"controller-{index}" for index in range(controller_count)]
        self.volume_services = [f"volume-service-{index}" for index in range(volume_service_count)]
        self.readers = [f"reader-{index}" for index in range(reader_count)]
        self.nodes = self.brokers + self.readers + self.controllers + self.volume_services + ["object-service-0"]
        self.client_hosts = [CLIENTS, "clients-1"]
        self.addresses = {host: f"10.213.0.{10 + index}" for index, host in enumerate(self.nodes + self.client_hosts)}
        self.processes, self.launchers, self.uses_zones = {}, {}, False
        self.rules = collections.defaultdict(list)
        self.lock = threading.Lock()
        self.on_node_start = lambda node: None
        self.bootstrap = ",".join(map(self.get_kafka_address, self.brokers))
        (self.directory / "data").mkdir(parents=True)
        self.config_file = self.directory / "data/tidelog.properties"
        entries = {
            "controller.addresses": ",".join(f"{self.addresses[node]}:{port + 1}" for node in self.controllers),
            "volume.service.addresses": ",".join(f"{self.addresses[node]}:{port + 1}" for node in self.volume_services),
            "object.endpoints": f"http://{self.addresses['object-service-0']}:{port + 3}",
            "kafka.port": port, "rpc.port": port + 1, "http.port": port + 2, "object.port": port + 3,
            "kafka.allow.unauthenticated": "true", "cluster.allow.unencrypted": "true", "http.allow.anonymous.reads": "true",
            "memory.bytes": "2GiB", "volume.emulation.enabled": "true", "object.region": "us-east-1",
            **{key: secrets.token_hex(24) for key in ("cluster.secret", "object.access.key", "object.secret.key")},
            **(settings or {})}
        self.config_file.touch(0o600)
        self.config_file.write_text("".join(f"{key}={value}\n" for key, value in entries.items()))
        self.create_network()

    def create_network(self):
        script = ["mount -t tmpfs tmpfs /run", "mount -t tmpfs tmpfs /dev/shm", "ip link set lo up",
                  "ip link add name switch up type bridge", f"ip address add {self.addresses[CLIENTS]}/24 dev switch",
                  f"ip netns attach {CLIENTS} {os.getpid()}"]
        for index, host in enumerate(self.nodes + self.client_hosts[1:]):
            script += [f"ip netns add {host}", f"ip link add name port{index} up master switch type veth peer name eth0 netns {host}",
                       f"ip -n {host} link set lo up", f"ip -n {host} link set eth0 up",
                       f"ip -n {host} address add {self.addresses[host]}/24 dev eth0"]
        run_command("sh", "-ec", "\n".join(script))
        for node in self.nodes:
            self.set_clock_offset(node, 0)

    def get_kafka_address(self, broker):
        return f"{self.addresses[broker]}:{self.port}"

    def set_clock_offset(self, node, offset_seconds):
        Path(f"/run/{node}.new").write_text(f"{offset_seconds:+d}\n")
        os.rename(f"/run/{node}.new", f"/run/{node}.clock")

    def start_node(self, node):
        role, node_id = node.rsplit("-", 1)
        data_directory = self.directory / "data" / node
        data_directory.mkdir(exist_ok=True)
        prefix = []
        if self.wrong_clocks and role in ("broker", "reader", "controller"):
            prefix = ["env", "LD_PRELOAD=" + glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
                      f"FAKETIME_TIMESTAMP_FILE=/run/{node}.clock", "FAKETIME_CACHE_DURATION=1",
                      "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]
        overrides = {"node.id": node_id, "bind.host": self.addresses[node], "advertised.host": self.addresses[node],
                     "data.directory": data_directory, "volume.lock.directory": "/run"}
        if self.uses_zones:
            overrides["node.zone"] = "abc"[int(node_id) % 3]
        self.on_node_start(node)
        with open(self.directory / f"{node}.log", "a") as log:
            self.processes[node] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/{node}", *prefix, self.launchers.get(node, self.launcher), role, "--config", self.config_file,
                 *[f"--set={key}={value}" for key, value in overrides.items()]],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd=self.directory, start_new_session=True)

    def start_nodes(self, nodes=None):
        for node in nodes or self.nodes:
            self.start_node(node)
        wait_until(lambda: all(map(self.is_healthy, nodes or self.nodes)), 120, "/health of all nodes")
        return self

    def is_healthy(self, node):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.addresses[node]}:{self.port + 2}/health", timeout=1).status == 200
        except OSError:
            return False

    def send_signal(self, node, signal_number):
        self.processes[node].send_signal(signal_number)

    def kill_node(self, node):
        self.send_signal(node, signal.SIGKILL)
        self.processes[node].wait()

    def find_leader(self):
        """Returns the controller that logged the highest term as its leader."""
        def read_term(node):
            _, found, rest = (self.directory / f"{node}.log").read_text().rpartition("is the leader in term=")
            return int(rest.split()[0]) if found else -1
        return max(self.controllers, key=read_term)

    def filter_packets(self, sources, destinations, both_directions=False, action="drop"):
        """Applies an nftables action at the receivers, and returns the function that removes it."""
        pairs = {(source, destination) for source in sources for destination in destinations if source != destination}
        pairs |= {pair[::-1] for pair in pairs if both_directions}

        def update_rules(change):
            with self.lock:
                for source, destination in pairs:
                    change(self.rules[destination], f"ip saddr {self.addresses[source]} {action};")
                for host in {destination for _, destination in pairs}:
                    run_command("nsenter", f"--net=/run/netns/{host}", "nft",
                                "flush ruleset; table ip faults { chain input { type filter hook input priority 0; "
                                + " ".join(self.rules[host]) + " }; }")
        update_rules(list.append)
        return lambda: update_rules(list.remove)

    def run_tidelog(self, *arguments, **options):
        return run_command(self.launcher, *arguments, "--config", self.config_file, **options)

    def get_status(self):
        return json.loads(self.run_tidelog("status", "--json", check=False))
