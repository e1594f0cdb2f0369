# followup-7: the refused commit after `abandon-wal` is fatal for Java 2.1.1 and 2.4.1

**State:** open. Fixed for later Java clients; see the proofs in [outages-4](outages-4-commit-refused-after-abandon-wal-fatal.md) and [followup-7](followup-7-refused-commit-after-abandon-wal-fatal.md).
**Expected-to-fail test:** `system-tests/scripts/reproductions/clients_repeat_transaction.py`

**Found by** the independent check of the fix of [outages-4](outages-4-commit-refused-after-abandon-wal-fatal.md). The transaction stays atomic, and a new instance aborts it.

**Cause.** In both releases, `TransactionManager.EndTxnHandler` retries four coordinator errors and treats every other error as fatal.

**No response can help.** A retriable error would block the commit forever, and success would be wrong.

**Tests.** It shares the expected failure of outages-4. `findings/followup/java_versions_repeat_transaction.py` runs these releases.
