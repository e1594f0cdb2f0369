# replication-1: the controllers stay down after every fault has ended

**State:** fixed.
**Test:** `MirrorReplicationTest.decisionsResumeOnTheFormerVolumesIfNoDiskHasSpaceForNewOnes`, `WalRedundancyTest.leavesSpaceForTheMirrorWhileServicesRestartInAnOutage`

**Found by** the independent test of replication, at `d57fd0fe`.

**How it showed.** A volume service restarted three times in an object store outage, and another stopped for 20 s. Producers were still stopped 100 s after the last fault, and the leader reported `Cannot create a mirror volume`.

**Cause.** Each restart replaced every WAL and the mirror, and nothing could be deleted without the bucket. When the mirror lost its quorum, the leader began a new generation, and waited for space that only a decision frees. It never looked at the former volumes again.

**Fix.** A leader with a verified log returns to the former set if that answers before the new one is proposed. While uploads are behind, a working WAL is replaced only if the disks keep room for the mirror. See [the decision](../decisions/disk-space-in-outages.md).

**Check.** The test fails without the fix. The report's script `replication/outage-fills-disks.py` held in 3 of 3 runs: no stall after the last fault.

**What remains.** If the failed service never returns and the other disks are full, the leader still waits for an operator to free space (unlisted-21).
