#!/usr/bin/env python3
"""Runs several releases of the Java client and of librdkafka through the steps in MATRIX_STEPS, and checks their records.

JAVA_CLIENTS lists kafka-clients jars, of which 2.8.2 compiles the client. RDKAFKA_CLIENTS lists VERSION=LIBRARY_DIRECTORY.
Each release has one topic, with a default, an idempotent and a transactional producer, a group for each protocol and an exactly-once copier.
A call has 10 records, half of them without a key. Every fifth transaction aborts. With --churn, each group has a second member that joins and leaves.
A client prints "KIND ROLE TIME_MS DETAILS". PARTITION_COUNT, INTERVAL_MS and MATRIX_SETTINGS change the load and the cluster.
"""
import random
import signal
import sys
from collections import Counter, defaultdict
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import *

TOOLS_DIRECTORY = SOURCE_DIRECTORY.parent.parent / ".tools"
PARTITION_COUNT, INTERVAL_MS = int(os.environ.get("PARTITION_COUNT", 6)), int(os.environ.get("INTERVAL_MS", 200))
PRODUCER_ROLES, MAX_DELAY_MS = ["default", "idempotent", "transactional"], 5000


def list_roles(version, first_cooperative_version, first_kip848_version):
    numbers = tuple(map(int, version.split(".")))
    groups = ["eager"] + ["cooperative"] * (numbers >= first_cooperative_version) + ["kip848"] * (numbers >= first_kip848_version)
    return PRODUCER_ROLES + ["copier"] + groups + [group + "+" for group in groups if "--churn" in sys.argv]


def build_clients(directory):
    """Returns the command and the roles of each process, by topic."""
    clients, jars = {}, os.environ.get("JAVA_CLIENTS", "").split()
    if jars:
        java = create_java_command(directory, os.environ.get("JAVA_LOG_LEVEL", "info"))[:-1]
        subprocess.run([java[0] + "c", "-nowarn", "-cp", Path(jars[0]).parent / "kafka-clients-2.8.2.jar", "-d", directory, SOURCE_DIRECTORY / "VersionClient.java"], check=True)
    for jar in jars:
        version = Path(jar).stem.rsplit("-", 1)[1]
        class_path = ":".join(map(str, [jar, directory, *TOOLS_DIRECTORY.glob("kafka-clients-4.3.0/slf4j*")]))
        clients[f"java-{version}"] = [([*java, class_path, "-Xms32m", "VersionClient"], list_roles(version, (2, 4), (4, 0)))]
    subprocess.run(["gcc", "-o", directory / "version_client", SOURCE_DIRECTORY / "version_client.c", f"-I{TOOLS_DIRECTORY}/python/include", "-l:librdkafka.so.1"], check=True)
    for version, library_directory in (entry.split("=") for entry in os.environ.get("RDKAFKA_CLIENTS", f"2.14.1={TOOLS_DIRECTORY}/python/lib").split()):
        clients[f"librdkafka-{version}"] = [(["env", f"LD_LIBRARY_PATH={library_directory}", directory / "version_client"], [role])
                                            for role in list_roles(version, (1, 6), (2, 12))]
    return clients


def run_step(cluster, step):
    print_line(f"{time.strftime('%T')} {step}")
    action, *arguments = step.split(":")
    if action in ("kill", "pause"):
        for broker_id in arguments:
            cluster.send_signal(f"broker-{broker_id}", signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        time.sleep(10)
        for broker_id in arguments:
            cluster.send_signal(f"broker-{broker_id}", signal.SIGCONT)
    elif action == "sleep":
        time.sleep(float(arguments[0]))
    elif action == "move":
        admin = cluster.create_admin()
        for _ in range(int(arguments[0])):
            metadata = admin.list_topics(timeout=20)
            for name, topic in metadata.topics.items():
                reassign_partitions(cluster.port, name, {index: random.choice(list(metadata.brokers)) for index in topic.partitions})
            time.sleep(float(arguments[1]))
    else:
        result = cluster.run_command(*{"up": ("up", "--detach"), "restart": ("restart", "broker", "--all")}.get(action, (action, *arguments)))
        assert result.returncode == 0, result.stderr


def format_delay(delay_ms, end_time_ms):
    return f"{delay_ms} ms until {time.strftime('%T', time.localtime(end_time_ms / 1000))}"


def check_client(cluster, directory, topic, roles, start_time_ms):
    """Returns the totals, the violations and the delays above MAX_DELAY_MS after start_time_ms."""
    events, totals, violations, delays = defaultdict(list), Counter(), Counter(), []
    for path in directory.glob(f"{topic}.*.out"):
        for line in path.read_text().split("\n")[:-1]:
            kind, role, time_ms, details = line.split(" ", 3)
            events[kind, role.rstrip("+")].append((int(time_ms), details.split()))
            if kind in ("ERROR", "FATAL"):
                violations[f"{kind} {role} {details[:200]}"] += 1
    positions, last_sequences, confirmation_times_ms = defaultdict(list), {}, {}
    for message in read_topic(cluster.bootstrap, topic, PARTITION_COUNT):
        role, sequence = message.value().decode().split(":")
        positions[message.value().decode()].append((message.partition(), message.offset()))
        if int(sequence) <= last_sequences.get((role, message.partition()), -1):
            (totals if role == "default" else violations)[f"{role}_order_violations"] += 1
        last_sequences[role, message.partition()] = int(sequence)
        if role == "transactional" and int(sequence) // 10 % 5 == 4:
            violations["aborted record is visible"] += 1
    end_times_ms = {int(details[0]): time_ms for time_ms, details in events["END", "transactional"]}
    for role in PRODUCER_ROLES:
        violations[f"{role} did not stop"] += not events["STOP", role]
        for time_ms, (value, partition, offset, _) in events["ACK", role]:
            call_index = int(value.split(":")[1]) // 10
            if role == "transactional" and (call_index % 5 == 4 or call_index not in end_times_ms):
                continue
            confirmation_times_ms[value] = end_times_ms[call_index] if role == "transactional" else time_ms
            totals["acknowledged"] += 1
            if value not in positions:
                violations[f"{role} lost"] += 1
            elif int(offset) < 0:
                totals["unknown_offsets"] += 1
            elif (int(partition), int(offset)) not in positions[value]:
                violations[f"{role} wrong offset"] += 1
    for role in PRODUCER_ROLES + ["copier"]:
        slowest = max(((time_ms - max(start_time_ms, int(details[-1])), time_ms) for time_ms, details in events["ACK", role] + events["END", role]), default=(0, 0))
        totals["call_ms"] = max(totals["call_ms"], slowest[0])
        delays += [f"{role} call {format_delay(*slowest)}"] * (slowest[0] > MAX_DELAY_MS)
    for role in {role.rstrip("+") for role in roles} - set(PRODUCER_ROLES):
        read_times_ms = {}
        for time_ms, (value, partition, offset) in sorted(events["READ", role]):
            read_times_ms.setdefault(value, time_ms)
            violations[f"{role} read a wrong record"] += (int(partition), int(offset)) not in positions.get(value, ())
        violations[f"{role} undelivered"] += len(positions.keys() - read_times_ms.keys())
        totals[f"{role}_rereads"] = len(events["READ", role]) - len({tuple(details) for _, details in events["READ", role]})
        slowest = max(((time_ms - max(start_time_ms, confirmation_times_ms.get(value, time_ms)), time_ms) for value, time_ms in read_times_ms.items()), default=(0, 0))
        totals["delivery_ms"] = max(totals["delivery_ms"], slowest[0])
        delays += [f"{role} delivery {format_delay(*slowest)}"] * (slowest[0] > MAX_DELAY_MS * (3 if "--churn" in sys.argv else 1))
    copies = Counter(message.value().decode() for message in read_topic(cluster.bootstrap, f"{topic}-copy", PARTITION_COUNT))
    expected_copies = Counter({value: len(entries) for value, entries in positions.items()})
    violations.update({"missing copies": (expected_copies - copies).total(), "extra copies": (copies - expected_copies).total()})
    totals["duplicates"] = expected_copies.total() - len(positions)
    return +totals, +violations, delays


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    clients, processes, stop_file = build_clients(directory), {}, directory / "stop"
    steps = os.environ.get("MATRIX_STEPS", "scale:6 sleep:10 scale:3 sleep:8 kill:0 up sleep:8 kill:1 up sleep:8 restart sleep:5 move:10:2").split()
    with start_cluster(launcher, port, directory, *os.environ.get("MATRIX_SETTINGS", "").split()) as cluster:
        from confluent_kafka.admin import NewTopic
        admin = cluster.create_admin()
        replication_factor = 3 if "--kafka" in sys.argv else 1
        for future in admin.create_topics([NewTopic(topic + suffix, PARTITION_COUNT, replication_factor) for topic in clients for suffix in ("", "-copy")]).values():
            future.result()
        try:
            for topic, entries in clients.items():
                for command, roles in entries:
                    name = f"{topic}.{roles[0]}"
                    processes[name] = subprocess.Popen([*command, cluster.bootstrap, topic, stop_file, str(INTERVAL_MS), *roles],
                                                       stdout=open(directory / f"{name}.out", "w"), stderr=open(directory / f"{name}.log", "w"))
            time.sleep(20)
            start_time_ms = int(time.time() * 1000)
            for step in ["sleep:30"] if is_control else steps:
                run_step(cluster, step)
            time.sleep(5)
            stop_file.touch()
            time.sleep(20 + INTERVAL_MS / 1000)
            failed_names = [f"{name}: exit_code={process.returncode}" for name, process in processes.items() if process.poll()]
        finally:
            for process in processes.values():
                process.kill()
        for topic, entries in clients.items():
            totals, violations, delays = check_client(cluster, directory, topic, [role for _, roles in entries for role in roles], start_time_ms)
            print_line(f"{topic}: " + " ".join(f"{key}={value}" for key, value in totals.items()) + "".join(f"\n    {item}" for item in [*violations.items(), *delays]))
            failed_names += [topic] * bool(violations or delays)
        return int(bool(failed_names)), f"Clients with a violation or a delay above {MAX_DELAY_MS} ms: {failed_names}"


if __name__ == "__main__":
    run_script(run_scenario)
