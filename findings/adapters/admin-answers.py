#!/usr/bin/env python3
"""Admin clients query constant groups, committed offsets and end offsets through a resize, a kill and a rolling restart. --control leaves those out.

POLLERS has one line of "NAME COMMAND" per client, such as the programs admin_poller.*. The command also gets the bootstrap address.
"""
import shlex
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ConsumerGroupTopicPartitions, Producer
from pipeline_support import *

EXPECTED_LINES = {"groups 100", "committed 12", "ends 24", "state empty"}


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    commands = {name: command for name, *command in map(shlex.split, os.environ["POLLERS"].splitlines())}
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 12)
        admin, producer = cluster.create_admin(), Producer({"bootstrap.servers": cluster.bootstrap, "enable.idempotence": True})
        for index in range(24):
            producer.produce("events", "value", partition=index % 12)
        producer.flush()
        for index in range(100):
            offsets = ConsumerGroupTopicPartitions(f"group-{index}", [TopicPartition("events", partition, 1) for partition in range(12)])
            admin.alter_consumer_group_offsets([offsets])[f"group-{index}"].result()
        processes = [subprocess.Popen([*command, cluster.bootstrap], stdout=open(directory / f"{name}.out", "w"), stderr=open(directory / f"{name}.log", "w"))
                     for name, command in commands.items()]
        try:
            for step in os.environ.get("STEPS", "scale:2 scale:4 kill:0 restart:").split():
                time.sleep(6)
                action, argument = step.split(":")
                if is_control:
                    continue
                print_line(f"{time.strftime('%T')} {step}")
                if action == "kill":
                    cluster.send_signal(f"broker-{argument}", signal.SIGKILL)
                    time.sleep(5)
                cluster.run_command(*{"scale": ("scale", argument), "kill": ("up", "--detach"), "restart": ("restart", "broker", "--all")}[action])
            time.sleep(10)
        finally:
            for process in processes:
                process.kill()
        wrong_answers = {}
        for name in commands:
            lines = (directory / f"{name}.out").read_text().lower().split("\n")[:-1]
            print_line(f"{name}: answer_count={len(lines)} error_count={sum(' error ' in line for line in lines)} last_lines={lines[-4:]}")
            if line_counts := Counter(line for line in lines if " error " not in line and line not in EXPECTED_LINES):
                wrong_answers[name] = dict(line_counts)
        return int(bool(wrong_answers)), f"wrong_answers={wrong_answers}"


run_script(run_scenario)
