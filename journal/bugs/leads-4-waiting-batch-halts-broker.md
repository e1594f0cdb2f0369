# leads-4: a batch that waits for an overflow WAL halts the broker

**State:** fixed.
**Test:** `OverflowWalTest.refusesAWaitingBatchThatExceedsTheLimitOfTheOverflowWalsSuccessor`

**Found by** the test of untried leads, at `d57fd0fe`.

**How it showed.** With WALs of 64 MiB, a batch of 20 MiB waited for a full overflow WAL, which was then replaced by an ordinary one. The broker halted with `exceeds the WAL's limit`.

**Cause.** The size was checked only when the request arrived. Coordinators and links check it again on the log's thread, and Produce did not.

**Fix.** Produce checks it again, and answers `MESSAGE_TOO_LARGE`. Bounding batches by `wal.capacity.bytes` was rejected: brokers do not know that setting, and lowering it has the same effect.

**Check.** The test fails without the fix. The report's script `leads/large-batch-halts-broker.py` held in 3 of 3 runs: no exit, and every acknowledged record was read.

The fix of reading-5 can keep that script from replacing the WAL on a small disk, so the simulation is the stricter test.
