"""The imports that the scripts of this directory share."""
import contextlib
import os
import re
import subprocess
import sys
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).absolute().parent
sys.path.insert(0, str(SOURCE_DIRECTORY.parent / "pipelines"))
from pipeline_support import SMALL_CLUSTER_ARGUMENTS, Cluster, create_java_command, print_line, read_topic, run_script, wait_until

KAFKA_PEER = SOURCE_DIRECTORY.parent / "kafka-peer/kafka-peer"
