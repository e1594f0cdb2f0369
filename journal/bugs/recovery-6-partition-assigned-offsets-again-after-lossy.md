# recovery-6: a partition assigned its offsets again after a lossy restore

## Finding

The independent test of recovery added a partition after the latest backup, lost the controllers and the mirror, and added it
again. Offsets 0 to 999 were acknowledged twice.

## Cause

The restore skipped offsets only in the partitions that it knew.

## Fix

Each lossy restore raises `Topic.firstOffset` by 2^30, and a new partition starts there. A topic that the restore lost
entirely starts at 0 when it is created again, with a new topic id, like any re-created topic.

## Cost

An earlier release ignores `firstOffset`. A lossy restore therefore raises the feature level (`bucket-1.md`). Other
states have 0 there, so their commands keep their effect.

## Test

`QuorumRestoreTest.refusesACopyOfALiveClusterAndLosesDataOnlyOnRequest`.
