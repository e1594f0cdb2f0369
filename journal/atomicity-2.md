# atomicity-2: under a controller of the previous release, a transaction still committed after `abandon-wal`

**Found by** the independent test of atomicity, as a gap in the fix of [witness-1](witness-1.md). With upgraded brokers, consumers received only a part of the transaction.

**Cause.** That controller sends lost ranges only to brokers with a role in the partition, so other coordinators counted none.

**Fix.** It does send the cluster's entries to every broker. Unless every controller reports the new feature level, `abandon-wal` first increments the entry of
`UnpublishedLosses`, which coordinators add to each partition's count of lost ranges. The previous release ignores the entry.

**Cost.** In that case every open transaction must be aborted, also on other partitions. Before `finish-upgrade`, a controller that does not answer has the same effect, and delays the command by up to 10 s.

**Limits,** by reading. The command and the coordinator must be of this release. Under the old controller, a coordinator that loses its role in a partition
with an earlier lost range stops counting that range, which can offset the increment.

**Test.** `AbandonWalTest.refusesThatCommitUnderAControllerOfThePreviousRelease`, which needs the previous release.
