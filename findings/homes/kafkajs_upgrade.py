#!/usr/bin/env python3
"""Usage: kafkajs_upgrade.py OLD_LAUNCHER RESTART_LAUNCHER PORT DIRECTORY

Restarts every node of a 0.3.0 cluster with RESTART_LAUNCHER while KafkaJS produces, and prints the lost records of each kind of producer.
Pass OLD_LAUNCHER twice for the control run.
"""
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path

OLD_LAUNCHER, RESTART_LAUNCHER, PORT, DIRECTORY = sys.argv[1], sys.argv[2], sys.argv[3], Path(sys.argv[4]).resolve()
ROOT = Path(__file__).resolve().parents[2]
BOOTSTRAP = f"127.0.0.1:{PORT}"
TOPICS = ["idempotent", "acks0"]
# Twenty producers send 12 records per call. Each is replaced after a failed call, as the compatibility page advises.
PRODUCERS = """
const [bootstrap, topic] = process.argv.slice(1);
const kafka = new (require('kafkajs').Kafka)({ brokers: [bootstrap], logLevel: 0 });
let nextValue = 0;
async function sendRecords() {
  for (;;) {
    const producer = kafka.producer({ idempotent: topic === 'idempotent' });
    try {
      await producer.connect();
      for (;;) {
        const messages = Array.from({ length: 12 }, (_, index) => ({ partition: index % 6, value: `${nextValue++}` }));
        await producer.send({ topic, messages, acks: topic === 'acks0' ? 0 : -1 });
        console.log(messages.map(({ value }) => `acknowledged ${value}`).join('\\n'));
        await new Promise((resolve) => setTimeout(resolve, 50));
      }
    } catch {
      await producer.disconnect();
    }
  }
}
for (let index = 0; index < 20; index++) sendRecords();
"""
SETTINGS = ["wal.capacity.bytes=256MiB", "cache.hot.bytes=64MiB", "jvm.options=-XX:TieredStopAtLevel=1", "num.partitions=6"]


def run_tidelog(launcher, *arguments):
    subprocess.run([launcher, *arguments, "--dir", DIRECTORY / "cluster"], check=True, capture_output=True, timeout=300)


def run_kcat(topic, *arguments):
    return subprocess.run(["kcat", "-b", BOOTSTRAP, "-t", topic, *arguments], check=True, capture_output=True, text=True, timeout=60).stdout


def read_acknowledged_values(topic):
    return set(re.findall(r"acknowledged (\d+)\n", (DIRECTORY / topic).read_text()))


DIRECTORY.mkdir()
clients = []
try:
    run_tidelog(OLD_LAUNCHER, "up", "--detach", "--port", PORT, "--brokers", "3", "--controllers", "1", *[f"--set={setting}" for setting in SETTINGS])
    for topic in TOPICS:
        run_kcat(topic, "-L", "-X", "allow.auto.create.topics=true")
        clients.append(subprocess.Popen(["node", "-e", PRODUCERS, BOOTSTRAP, topic],
                                        stdout=open(DIRECTORY / topic, "w"), stderr=subprocess.DEVNULL, env=os.environ | {"NODE_PATH": str(ROOT / ".tools/node_modules")}))
    while not all(map(read_acknowledged_values, TOPICS)):
        time.sleep(0.2)
    for role in "volume-service", "controller", "broker":
        run_tidelog(RESTART_LAUNCHER, "restart", role, "--all")
    time.sleep(3)
    for client in clients:
        client.send_signal(signal.SIGSTOP)
    time.sleep(1)
    for topic in TOPICS:
        acknowledged_values = read_acknowledged_values(topic)
        lost_values = acknowledged_values - set(run_kcat(topic, "-C", "-e", "-q", "-X", "fetch.wait.max.ms=20").split())
        print(topic, f"acknowledged={len(acknowledged_values)} lost={len(lost_values)}")
finally:
    for client in clients:
        client.kill()
    run_tidelog(RESTART_LAUNCHER, "down")
