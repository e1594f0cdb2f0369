# admin-5: a controller with a wrong bucket deleted the mirror that the backup needed

## Finding

The independent test of administration restarted the controller with another bucket and had the mirror replaced. A restore
from the real bucket then found no mirror.

## Cause

The bucket was checked only at the start of a generation, and a PUT to any bucket counted as the backup.

## Fix

A backup first reads every marker (`operator-2.md`). A leader writes markers only if the bucket's first generation has its
cluster id. That object verifies one endpoint, whose marker is written last, so that a missing marker beside it proves a
wrong endpoint and not an interrupted leader. The leader keeps serving, and `BucketMonitor` reports the mismatch to `status`
and `quorum status`.

## Cost

One GET for each endpoint with each backup and each minute. A backup needs every endpoint, as its listing already did.

## Test

`ControllerBucketTest.aLeaderWithAWrongBucketKeepsThePairThatTheBackupNeeds`.
