#!/usr/bin/env python3
"""Lists 100 groups continuously with Java, librdkafka and kafka-python through a scale-out, a drain, a pause and a kill. --control has no faults."""
import re
import signal
import sys
import threading
import warnings
from pathlib import Path

sys.path.insert(0, str(Path(__file__).absolute().parent.parent / "pipelines"))
from confluent_kafka.admin import AdminClient
from kafka import KafkaAdminClient
from pipeline_support import *

warnings.simplefilter("ignore")


def count_consumer_groups(admin):
    result = admin.list_consumer_groups(request_timeout=5).result()
    return result.errors[0].name() if result.errors else len({group.group_id for group in result.valid})


def poll_listing(name, count_groups, incomplete):
    previous = None
    while True:
        try:
            result = count_groups()
        except Exception as error:
            result = repr(error)[:60]
        if result != previous:
            print_line(f"{name}: {result}")
            if isinstance(result, int) and result != 100:
                incomplete.append((name, result))
        previous = result
        time.sleep(0.5)


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    output_path, incomplete = directory / "listings.log", []
    with start_cluster(launcher, port, directory) as cluster:
        def pause_broker():
            cluster.send_signal("broker-1", signal.SIGSTOP)
            time.sleep(4)
            cluster.send_signal("broker-1", signal.SIGCONT)

        def kill_broker():
            cluster.send_signal("broker-0", signal.SIGKILL)
            time.sleep(1)
            cluster.run_command("restart", "broker", 0)

        cluster.create_topic("input", 1)
        process = subprocess.Popen(create_java_command(directory, "off") + [SCRIPT_DIRECTORY / "Listings.java", cluster.bootstrap], stdout=open(output_path, "w"))
        try:
            assert wait_until(output_path.read_text, 60), "No listing completed in 60 s"
            current, legacy = (AdminClient({"bootstrap.servers": cluster.bootstrap, "log_level": 0, "client.id": name}) for name in ("current", "legacy"))
            python = KafkaAdminClient(bootstrap_servers=cluster.bootstrap)
            for name, count_groups in {"librdkafka list_consumer_groups": lambda: count_consumer_groups(current),
                                       "librdkafka list_groups": lambda: len({group.id for group in legacy.list_groups(timeout=5)}),
                                       "kafka-python": lambda: len(python.list_consumer_groups())}.items():
                threading.Thread(target=poll_listing, args=(name, count_groups, incomplete), daemon=True).start()
            time.sleep(3)
            for name, apply_fault in {"scale 6": lambda: cluster.run_command("scale", 6), "drain 2": lambda: cluster.run_command("drain", 2),
                                      "pause": pause_broker, "kill": kill_broker}.items():
                print_line(f"{time.strftime('%T')} {name}")
                if not is_control:
                    apply_fault()
                time.sleep(15)
                print_line(f"Coordinators: {cluster.count_partitions_by_leader('__consumer_offsets')}")
        finally:
            process.kill()
        print(output_path.read_text())
        incomplete += [match for match in re.findall(r"(\w+) count=(\d+)", output_path.read_text()) if match[1] != "100"]
        return int(bool(incomplete)), f"Incomplete listings without an error: {incomplete}"


run_script(run_scenario)
