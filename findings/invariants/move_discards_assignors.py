#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# The coordinator of a stable group of default Java consumers moves. 15 s later, a consumer with only cooperative-sticky joins. --control omits the move.
from group_support import run_groups

run_groups("assignor")
