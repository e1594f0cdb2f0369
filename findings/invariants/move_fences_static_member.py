#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A static member restarts during a rebalance, and the coordinator moves before the leader's SyncGroup. --control omits the move.
from group_support import run_groups

run_groups("restart")
