#!/usr/bin/env python3
"""Consumers that reset to an earlier offset must reach the records after a lost range. --control loses no WAL.

CLIENTS selects a comma-separated subset of the clients.
"""
import os
import sys
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "..", "recovery"))
from recovery_support import *

READ_SECONDS = 35
KAFKA_PYTHON_READER = """
import sys, time, kafka
consumer = kafka.KafkaConsumer("events", bootstrap_servers=sys.argv[1], group_id="python", auto_offset_reset="earliest")
deadline = time.monotonic() + int(sys.argv[2])
while time.monotonic() < deadline:
    for records in consumer.poll(200).values():
        for record in records:
            print(f"offset={record.offset}", flush=True)
"""


def reproduce_stall(cluster, is_control):
    os.environ["NODE_PATH"] = str(Path(cluster.launcher).parent / ".tools" / "node_modules")
    commands = {
        "java-by-duration": create_java_command(cluster, "GroupReader", "by_duration:PT1H", 10**6, READ_SECONDS - 5, True),
        "kafkajs": ["node", Path(__file__).with_name("kafkajs_reader.js"), cluster.bootstrap, READ_SECONDS],
        "kafka-python": [sys.executable, "-c", KAFKA_PYTHON_READER, cluster.bootstrap, READ_SECONDS]}
    names = os.environ.get("CLIENTS", ",".join(commands)).split(",")
    cluster.launcher = os.environ.get("CLUSTER_LAUNCHER", cluster.launcher)
    cluster.start_cluster(broker_count=1, controller_count=1, settings={"broker/memory.bytes": "1536MiB", "flush.interval.ms": 2000})
    cluster.create_topic("events")
    cluster.send_records("events", create_values(b"old", 10), timestamp_ms=int(time.time() - 7200) * 1000)
    cluster.send_records("events", create_values(b"before", 10))
    time.sleep(6)  # Exceeds flush.interval.ms.
    if not is_control:
        lose_wal(cluster, *find_open_wal(cluster, 0))
    later = cluster.send_records("events", create_values(b"after", 10))
    with ThreadPoolExecutor(len(names)) as pool:
        outputs = list(pool.map(lambda name: run_program(commands[name], READ_SECONDS + 15).stdout, names))
    stalled_names = []
    for name, output in zip(names, outputs):
        offsets = [int(offset) for offset in re.findall(r"(?m)^offset=(\d+)", output)]
        other_lines = [line[:250] for line in output.splitlines() if not line.startswith("offset=")]
        later_count = len(later.keys() & set(offsets))
        log_line(f"{name}: delivery_count={len(offsets)}, later_count={later_count}, {len(other_lines)} other lines", *("\n  " + line for line in other_lines[-4:]))
        if later_count < 10:
            stalled_names.append(name)
    if len(later) != 10 or not all("offset=19\n" in output for output in outputs):
        return UNKNOWN, "A send failed, or a consumer did not reach offset 19."
    return (BUG if stalled_names else HOLDS), f"These clients lack the 10 later records: {stalled_names}."


run_reproduction(reproduce_stall)
