# evidence-1: a restore from a former copy of the volumes reported no loss

**State:** open. Narrowed from a minute to about a second.
**Expected-to-fail test:** `MirrorTakeoverTest.aRestoreRefusesFormerVolumesThatLackOnlyTheLastSecond`

The leader stores its last index in the bucket every second, and a restore must reach it. A copy of all volumes that lacks only later decisions stays unrecognized. See [the decision](../decisions/three-volume-mirror.md). The rest describes release 0.3.0.

**Found by** the independent check of the fix of [tools-2](tools-2-wrong-volume-service-restore-discarded-intact.md). A topic with 1,000 acknowledged records was lost.

**Cause.** Nothing checked that the mirror had reached the backup's position.

**Fix.** The restore needs `--force` if the block before that position is empty on both volumes. The claims cannot serve for this, since the previous release writes none.

**What remains.** A copy that is newer than the last backup equals the volumes of a cluster that stopped at that time, so no restore can recognize it.
Nor does the check recognize a copy whose unwritten blocks are not zero.

**Tests.** `MirrorTakeoverTest.aRestoreRefusesVolumesThatAreOlderThanTheBackup`, and an expected failure beside it.
