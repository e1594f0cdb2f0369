# outages-1: a transaction that began before an upgrade committed after `abandon-wal`

**Found by** the independent check of the fixes of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [tombstones-2](tombstones-2-failed-key-compaction-stayed-status-after.md).

**Cause.** A record of the previous release has no loss count, and the coordinator then checked nothing.

**Fix.** An absent count is 0.

**Cost.** Such a transaction is also refused if one of its first partitions had an earlier loss. Its producer can abort and repeat it.

**Tests.** `TransactionTransitionsTest.refusesACommitAfterALossIfThePreviousReleaseBeganTheTransaction`, which needs the new type of the count, and so was not seen to fail.
`findings/outages/commit_after_upgrade.py` failed before the fix, and needs `OLD_LAUNCHER`.
