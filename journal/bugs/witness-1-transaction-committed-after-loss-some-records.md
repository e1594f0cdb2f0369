# witness-1: a transaction committed after the loss of some of its records

**Found by** the independent record of the core. A transaction was open during `abandon-wal`. Its commit then succeeded, and consumers received three of its four records.

**Cause.** The loss aborted the transaction only on the affected partition. Its coordinator did not know of the loss.

**Fix.** `abandon-wal` first stores a cluster entry that lists the WAL's partitions (`PartitionLosses`). A transaction stores how many losses its partitions had when they joined,
and its commit gets `TRANSACTION_ABORTABLE` if they have more. The count is an appended component of `TransactionRecord`, so it survives a change of coordinator.

**Failed attempt.** The first fix counted lost ranges, which failed in three ways: [atomicity-2](atomicity-2-under-controller-previous-release-transaction-still.md), [quorum-1](quorum-1-transaction-committed-after-abandon-wal-once.md) and [quorum-2](quorum-2-earlier-lost-range-cancelled-new-loss.md).

**Cost.** One lookup for each partition of a commit, and up to 32 KiB of the 4 MiB for ACLs and other entries for each abandoned WAL, for ever.
A WAL with over 4,096 partitions counts for all partitions. A transaction is also refused if the lost tail had none of its records.

**Limits,** by reading. A commit that precedes the command is the case of [J34](J34-lost-volume-loses-records-not-uploaded.md). The command and the transaction's coordinators must be of this release.

**Tests.** `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss`, which failed before the fix, and `TransactionTransitionsTest.refusesACommitOnlyAfterALossInAPartitionThatHadJoined`.
