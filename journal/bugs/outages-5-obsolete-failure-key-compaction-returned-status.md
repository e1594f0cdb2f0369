# outages-5: an obsolete failure of key compaction returned to `status` with the next record

**Found by** the independent check of the fixes of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [tombstones-2](tombstones-2-failed-key-compaction-stayed-status-after.md).

**Cause.** That fix hid the failure only while the partition had no dirty bytes, and no pass was due to clear it.

**Fix.** A pass is due for every partition whose last pass failed, after the usual delay.

**Tests.** `KeyCompactionTest.reportsNoFailureOfDeletedRecordsAfterTheNextRecord` and `findings/outages/compaction_failure_returns.py`.
