#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# An operator removes a static classic member, the coordinator moves, and the instance returns with group.protocol=consumer.
# With --dynamic, a dynamic member leaves instead. --control omits the move.
import sys

from departure_support import run_groups

run_groups("dynamic" if "--dynamic" in sys.argv else "static")
