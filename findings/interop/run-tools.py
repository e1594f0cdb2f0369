#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# Writes the output of tool-commands.txt to DIRECTORY/output.txt, for a comparison with a run that has --kafka. It checks nothing itself.
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import *


def run_scenario(launcher, port, directory, is_control):
    directory.mkdir(parents=True, exist_ok=True)
    classpath = subprocess.check_output([SOURCE_DIRECTORY.parent / "kafka-peer/kafka-peer", "classpath"], text=True).strip()
    with start_cluster(launcher, port, directory) as cluster:
        subprocess.run([*create_java_command(directory, "error")[:-1], classpath, SOURCE_DIRECTORY / "ToolRunner.java", SOURCE_DIRECTORY / "tool-commands.txt",
                        cluster.bootstrap, directory], stdout=open(directory / "output.txt", "w"), check=True, timeout=400)
    return 2, f"Compare {directory / 'output.txt'}"


run_script(run_scenario)
