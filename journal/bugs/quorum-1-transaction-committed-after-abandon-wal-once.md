# quorum-1: a transaction committed after `abandon-wal` once its lost range was deleted

**Found by** the independent check of the fix of [witness-1](witness-1-transaction-committed-after-loss-some-records.md), with DeleteRecords and with retention.

**Cause.** The coordinator compared numbers of lost ranges, and a range below the log start is dropped.

**Fix.** It counts the entries of `PartitionLosses`, which are never removed. Brokers no longer receive the lost ranges of other brokers' partitions.

**Tests.** `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss` now deletes the range, and failed before the fix. The script is `findings/quorum/commit_after_purged_loss.py`.
