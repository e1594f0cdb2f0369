#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A stable group's Java member has the default assignors, range and cooperative-sticky. Its coordinator moves, and 10 s later
# a member with only cooperative-sticky joins. --control omits the move.
from assignor_support import run_groups, run_scenario

run_scenario(lambda: run_groups("move"))
