# evidence-1: a restore from a former copy of the volumes reported no loss

**State:** open. Narrowed from a minute to about a second, and outside the failure model; see the proof below.
**Expected-to-fail test:** `MirrorTakeoverTest.aRestoreRefusesFormerVolumesThatLackOnlyTheLastSecond`

The leader stores its last index in the bucket every second, and a restore must reach it. A copy of all volumes that lacks only later decisions stays unrecognized. See [the decision](../decisions/three-volume-mirror.md). The rest describes release 0.3.0.

**Found by** the independent check of the fix of [tools-2](tools-2-wrong-volume-service-restore-discarded-intact.md). A topic with 1,000 acknowledged records was lost.

**Cause.** Nothing checked that the mirror had reached the backup's position.

**Fix.** The restore needs `--force` if the block before that position is empty on both volumes. The claims cannot serve for this, since the previous release writes none.

**What remains.** A copy that is newer than the last backup equals the volumes of a cluster that stopped at that time, so no restore can recognize it.
Nor does the check recognize a copy whose unwritten blocks are not zero.

**Tests.** `MirrorTakeoverTest.aRestoreRefusesVolumesThatAreOlderThanTheBackup`, and an expected failure beside it.

## Why no design closes the last second

The trigger returns all three volumes to an earlier state, and loses all controller disks. The failure model allows that of one volume.
Let a decision take effect after the copy was made. It is then only on the controllers' disks, on the volumes, and in the memory of brokers. A restore reads the copy and the bucket,
which equal those of a cluster that lost power before that decision. That cluster must restore without an override.

| Further witness | Problem |
|---|---|
| The bucket, before each decision takes effect | Takeovers would wait for the object store, and stop in its outages |
| Running brokers | None need run, and a copy of all volumes is usually made for a cluster that has none |
| A stamp that each volume service writes at its start | The copy and the original have both restarted |

The argument uses no format. A restore's inputs are the copy and the bucket, so a decision that must be detectable has to reach the bucket before it takes effect, which is the first row.
