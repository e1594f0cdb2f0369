#!/usr/bin/python3
"""console-2: the overview lists a volume service that fails every request as available. The control kills the service."""
import json
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "fleet"))
from fleet_support import Cluster, VerifiedLoad, run_script, wait_until


def get_service_state(cluster):
    overview = json.loads(wait_until(lambda: cluster.fetch_page("controller-0", "/api/overview"), 30))
    return next(service["state"] for service in overview["services"] if service["name"] == "Volume service 0")


def run_scenario(launcher, port, directory, is_control):
    with Cluster(launcher, port, directory, "--brokers", 1, "--controllers", 1) as cluster:
        cluster.create_topic("events", 1)
        VerifiedLoad(cluster, "events", [0])
        assert get_service_state(cluster) == "available", "The service was unavailable before the fault"
        if is_control:
            cluster.send_signal("volume-service-0", signal.SIGKILL)
        else:
            cluster.run_command("fault", "volume-service", "--unavailable", "true").check_returncode()
        is_reported = wait_until(lambda: get_service_state(cluster) != "available", 20)
        cluster.run_command("fault", "volume-service", "--unavailable", "false")
        return (0, "the service is listed as unavailable") if is_reported else (1, "the service is listed as available after 20 s")


run_script(run_scenario)
