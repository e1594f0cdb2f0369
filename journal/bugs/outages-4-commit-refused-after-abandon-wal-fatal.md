# outages-4: a commit that was refused after `abandon-wal` was fatal for kafka-python and Java 2.8

**State:** open. Fixed for later Java clients; see the proofs below and [followup-7](followup-7-refused-commit-after-abandon-wal-fatal.md).
**Expected-to-fail test:** `system-tests/scripts/reproductions/clients_repeat_transaction.py`

**Found by** the independent check of the fixes of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [tombstones-2](tombstones-2-failed-key-compaction-stayed-status-after.md).

**Cause.** Every version of EndTxn got `TRANSACTION_ABORTABLE`, which these clients treat as an unknown, fatal error.

**Fix.** A Java client below version 4 gets `INVALID_PRODUCER_ID_MAPPING`. It then aborts by requesting a new epoch.

**What remains.** kafka-python 2.3 handles an error of EndTxn by retrying or as fatal (`EndTxnHandler.handle_response`). Only a success would keep it usable, and that would be a wrong answer.
The transaction stays atomic, and a new instance or its timeout aborts it.

**Tests.** `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss` checks the error. `system-tests/scripts/reproductions/clients_repeat_transaction.py` runs Java 2.8.2 with `OLD_CLIENT_JAR`,
and is expected to fail for kafka-python.
