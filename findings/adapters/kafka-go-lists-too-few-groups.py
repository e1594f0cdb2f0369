#!/usr/bin/env python3
"""kafka-go lists 200 groups through a resize and a kill, or STEPS. --control leaves them out. KAFKA_GO_LISTER is the program of kafka_go_lister.go."""
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka import ConsumerGroupTopicPartitions
from pipeline_support import *

GROUP_COUNT = 200


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("events", 12)
        admin = cluster.create_admin()
        for index in range(GROUP_COUNT):
            offsets = ConsumerGroupTopicPartitions(f"group-{index}", [TopicPartition("events", 0, 0)])
            admin.alter_consumer_group_offsets([offsets])[f"group-{index}"].result()
        time.sleep(5)
        lister = subprocess.Popen([os.environ["KAFKA_GO_LISTER"], cluster.bootstrap], stdout=open(directory / "listings", "w"))
        try:
            for step in os.environ.get("STEPS", "scale:2 scale:3 kill:0").split():
                time.sleep(6)
                action, broker_argument = step.split(":")
                if is_control:
                    continue
                print_line(f"{time.strftime('%T')} {step}")
                if action == "kill":
                    cluster.send_signal(f"broker-{broker_argument}", signal.SIGKILL)
                else:
                    assert cluster.run_command("scale", broker_argument).returncode == 0, f"step={step} failed"
            time.sleep(10)
        finally:
            lister.kill()
        rows = [line.split(" ", 2) for line in (directory / "listings").read_text().splitlines()]
        size_counts = Counter(int(group_count) for _, group_count, error in rows if error == "<nil>")
        assert size_counts[GROUP_COUNT], "No listing was complete"
        return int(len(size_counts) > 1), f"listing_count={len(rows)} successful_listings_by_group_count={dict(size_counts)}"


run_script(run_scenario)
