#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A classic group has selected cooperative-sticky, and its Java member with the default assignors has yet to send SyncGroup.
# Another classic member joins, and then a KIP-848 consumer. --control omits that classic member.
from assignor_support import run_groups, run_scenario

run_scenario(lambda: run_groups("conversion"))
