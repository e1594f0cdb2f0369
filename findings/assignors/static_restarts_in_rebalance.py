#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A large group's static members restart during a rebalance. With --control, they rejoin without a restart.
from large_group_support import run_test
from support import run_scenario

run_scenario(lambda: run_test(is_leaving=False))
