# maintenance-10: `inspect-wal` took minutes with a missing replica

**State:** fixed.

**Test:** `ReattachingVolumeTest.attachesAMissingVolumeOnlyOnce`.

**Found by** the tester of the operator's tools.

**Cause.** Each read repeated the attachment of the missing volume, which takes the emulator 1 to 4 s.

**Fix.** The command remembers `NOT_FOUND`.

**Script.** `maintenance/inspect-wal-hangs.py` held in 1 of 1 runs.
