# followup-6: the refused commit after `abandon-wal` stopped Kafka Streams

**Found by** the independent check of the fix of [outages-4](outages-4-commit-refused-after-abandon-wal-fatal.md).

**Cause.** Kafka Streams treats a commit's `TRANSACTION_ABORTABLE` as fatal.

**Fix.** A Java client with `-StreamThread-` in its `client.id` gets `PRODUCER_FENCED`. Kafka Streams then creates a producer, which aborts the transaction, and repeats the work.

**Tests.** `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss` and `findings/followup/streams_after_abandon.py`.
