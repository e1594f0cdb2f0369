#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# An admin client removes a stopped static member, and the coordinator then moves. --control omits the move.
from group_support import run_groups

run_groups("removal")
