# witness-1: a transaction committed after the loss of some of its records

**Found by** the independent record of the core. A transaction was open during `abandon-wal`. Its commit then succeeded, and consumers received three of its four records.

**Cause.** The loss aborted the transaction only on the affected partition. Its coordinator did not know of the loss.

**Fix.** Every broker now receives each partition's lost ranges. A transaction stores how many its partitions had when they joined, and its commit gets
`TRANSACTION_ABORTABLE` if they have more. The count is an appended component of `TransactionRecord`, so it survives a change of coordinator.

**Cost.** One lookup for each partition of a commit. A transaction is also refused if the lost tail had none of its records.

**Limits,** by reading. A commit that reaches the coordinator before the loss does is the case of [J34](J34.md). A transaction that the previous release began is not checked.
If retention removes an earlier lost range of the same transaction's partitions while it is open, the counts can be equal.

**Tests.** `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss`, which failed before the fix, and `TransactionTransitionsTest.refusesACommitOnlyAfterALossInAPartitionThatHadJoined`.
