# coordinators-13: groups exhausted the heap of a takeover's survivor

The independent test of the coordinators found both [guards-7](guards-7-small-groups-filled-heap-below-offsets.md) and [guards-8](guards-8-kip-848-assignments-filled-heap.md), which have the causes, fixes and tests.
