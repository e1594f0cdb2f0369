#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A static member restarts just after its session has expired, and the coordinator moves before the leader's SyncGroup. --control omits the move.
from departure_support import run_groups

run_groups("expiry")
