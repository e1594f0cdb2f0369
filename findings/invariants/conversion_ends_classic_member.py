#!/bin/sh
"exec" "${PYTHON:-python3}" "-B" "$0" "$@"
# A KIP-848 consumer joins during a second rebalance, before a member with the default assignors has sent its SyncGroup of the first.
# With --control, that member's first assignor is the selected one.
from group_support import run_groups

run_groups("conversion")
