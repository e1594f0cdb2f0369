#!/usr/bin/env python3
"""Default librdkafka consumers seek, assign, pause and resume through the steps of version-matrix.py, and check each next offset."""
import importlib
from collections import Counter

matrix = importlib.import_module("version-matrix")
from confluent_kafka import Producer
from pipeline_support import *

TOPIC, OPERATIONS = "events", os.environ.get("OPERATIONS", "seek seek-beginning assign assign-beginning pause").split()


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    subprocess.run(["gcc", "-o", directory / "seek_client", matrix.SOURCE_DIRECTORY / "seek_client.c", f"-I{sys.prefix}/include", "-l:librdkafka.so.1"], check=True)
    libraries = dict(entry.split("=") for entry in os.environ.get("RDKAFKA_CLIENTS", f"2.14={sys.prefix}/lib").split())
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic(TOPIC, 1)
        producer, processes = Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True, "batch.num.messages": 10}), {}
        for index in range(1500):
            producer.produce(TOPIC, "value", "key" if index % 2 else None)
        assert producer.flush(30) == 0, "A record was not acknowledged"
        try:
            for version, library_directory in libraries.items():
                for index, operation in enumerate(OPERATIONS):
                    name = f"{version}-{operation}-{index}"
                    processes[name] = subprocess.Popen([directory / "seek_client", cluster.bootstrap, TOPIC, operation], env=os.environ | {"LD_LIBRARY_PATH": library_directory},
                                                       cwd=directory, stdout=open(directory / f"{name}.out", "w"), stderr=open(directory / f"{name}.log", "w"))
            time.sleep(3)
            for step in ["sleep:70"] if is_control else os.environ.get("MATRIX_STEPS", "move:50:1.3 scale:1 scale:3 kill:0 up sleep:21").split():
                matrix.run_step(cluster, step)
            failures = [f"{name}: exit_code={process.returncode}" for name, process in processes.items() if process.poll() is not None]
        finally:
            for process in processes.values():
                process.kill()
        results = {name: Counter(line.split()[0] for line in (directory / f"{name}.out").read_text().splitlines()) for name in processes}
        failures += [f"{name}: {dict(counts)}" for name, counts in results.items() if counts.keys() != {"OK"}]
        return int(bool(failures)), "\n    ".join([str(dict(sum(results.values(), Counter()))), *failures])


run_script(run_scenario)
