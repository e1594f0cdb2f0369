# coordinators-13: groups exhausted the heap of a takeover's survivor

The independent test of the coordinators found both [guards-7](guards-7.md) and [guards-8](guards-8.md), which have the causes, fixes and tests.
