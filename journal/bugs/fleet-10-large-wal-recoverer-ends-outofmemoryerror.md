# fleet-10: with a large WAL, a recoverer ends with `OutOfMemoryError`

**Found by** the independent test of the fleet. A broker with 512 MiB of heap recovered three WALs of 32 GiB during an outage of
the object store, and ended when a consumer read them.

**Cause.** Such a WAL has segments of 64 MiB, and each WAL got two for its flush and one for readers, whatever the budget.
Concurrent recoveries also read two segments each.

**Fix and cost.** See [core-6](core-6-one-consumer-large-batches-ends-brokers.md). Where a budget holds fewer segments than the broker has WALs, they take turns.

**Tests.** `WalMemoryTest.loadsNoMoreForTheFlushesOfAllRecoveredWalsThanOneBudget`, and `findings/fleet/large-wal-exhausts-recoverer-heap`.
