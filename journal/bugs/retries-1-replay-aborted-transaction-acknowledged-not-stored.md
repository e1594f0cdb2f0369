# retries-1: the replay of an aborted transaction was acknowledged and not stored

**Found by** the independent check of the fix of [interop-7](interop-7-idempotent-retry-stored-twice-after-change.md), which caused it. A franz-go producer that keeps its epoch aborted, purged the topic, and sent the same records again.
All 20 sends and the commit succeeded, and consumers read none.

**Cause.** The broker compared the batch at sequence 0 with the aborted one, and took it for a retry.

**Fix.** A transactional batch is never compared. Its retry after a change of the topic's compression gets a sequence error again, after which the transaction can only abort.

**What remains.** An identical replay that reaches the partition before the abort marker is still taken for a retry. That is a case of [clients-1](clients-1-new-records-acknowledged-old-duplicates.md).

**Tests.** `SequenceRestartTest.takesNoAbortedBatchForTheStoredCopyOfANewOne`, which failed before the fix, and `findings/retries/replay-after-abort.py`, which needs Go.
