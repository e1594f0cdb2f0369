# inheritance-2: the rewrite of stored offsets stalled or ended an upgraded broker

**Found by** the independent check of the attempt at [coordinators-10](coordinators-10.md). With 960,000 offsets commits waited for up to 20 s, and with 1.9 million the heap was exhausted.

**Cause.** Each shard rewrote all its offsets in one event, directly after its load.

**Fix.** The rewrite is undone.

**Test.** `findings/inheritance/upgrade_with_many_offsets.py`, which needs `OLD_LAUNCHER`.
