#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# All static members of a large group leave. With --control, they are dynamic members.
from large_group_support import run_test
from support import run_scenario

run_scenario(lambda: run_test(is_leaving=True))
