# outages-2: a coordinator that was cut off from the controllers committed after `abandon-wal`

**Found by** the independent check of the fixes of [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [tombstones-2](tombstones-2-failed-key-compaction-stayed-status-after.md).

**Cause.** The coordinator reads the losses from its own view, and the command did not wait for that view.

**Fix.** The leader refuses `AbandonWal` until every running broker has applied the latest loss entry (`LossPropagation`), and the command retries until its timeout.
A new leader requires the version at which its term began, which brokers reach within a poll of 1 s.

**Cost.** `abandon-wal` waits until a cut-off broker returns or is fenced.

**Limits,** by reading. A leader of the previous release does not wait. [losses-1](losses-1-isolated-coordinator-committed-half-transaction-after.md) adds the wait for the fence of a revoked WAL.

**Tests.** `TakeoverTest.refusesToAbandonAWalUntilEveryRunningBrokerHasItsLoss` and `findings/outages/commit_at_cut_coordinator.py`.
