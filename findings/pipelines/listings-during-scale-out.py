#!/usr/bin/env python3
"""Lists groups and transactions while three brokers are added. --kill kills and restarts brokers instead. --control does neither."""
import re
import signal

from pipeline_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    with start_cluster(launcher, port, directory) as cluster:
        cluster.create_topic("input", 1)
        output_path = directory / "listings.log"
        process = subprocess.Popen(create_java_command(directory, os.environ.get("CLIENT_LOG_LEVEL", "off")) + [SCRIPT_DIRECTORY / "Listings.java", cluster.bootstrap],
                                   stdout=open(output_path, "w"), stderr=open(directory / "client.log", "w"))
        try:
            assert wait_until(output_path.read_text, 60), "No listing completed in 60 s"
            for index in range(3):
                time.sleep(6)
                print_line(f"{time.strftime('%T')} Step {index}")
                if "--kill" in sys.argv:
                    cluster.send_signal(f"broker-{index}", signal.SIGKILL)
                    time.sleep(2)
                    cluster.run_command("up", "--detach")
                elif not is_control:
                    cluster.run_command("scale", 4 + index)
            time.sleep(5)
        finally:
            process.kill()
        print(output_path.read_text())
        incomplete = [match for match in re.findall(r"(\w+) count=(\d+)", output_path.read_text()) if match[1] != "100"]
        return int(bool(incomplete)), f"Incomplete listings without an error: {incomplete}"


run_script(run_scenario)
