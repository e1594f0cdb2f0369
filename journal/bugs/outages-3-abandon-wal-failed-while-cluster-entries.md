# outages-3: `abandon-wal` failed while the cluster's entries were full

**Found by** the independent check of the fixes of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [tombstones-2](tombstones-2-failed-key-compaction-stayed-status-after.md). The fix of quorum-1 caused it.

**Cause.** The entry of a loss counts against the limit of 4 MiB.

**Fix.** The leader reserves the last 4 KiB for losses. A list of partitions that does not fit is replaced by the entry for all partitions, which has about 20 bytes.

**Rejected.** Exempting these entries from the limit would change the effect of a stored command, so controllers of two releases would diverge.

**Limit,** by reading. The previous release, or changes that are appended together, can fill the reserve. The command then names the limit, and succeeds once an ACL or a user is deleted.

**Tests.** `CommandAdmissionTest.acceptsTheLossOfAWalAfterOtherEntriesHaveReachedTheirLimit` and `findings/outages/full_entries_block_abandon.py`.
