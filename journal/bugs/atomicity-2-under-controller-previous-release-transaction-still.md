# atomicity-2: under a controller of the previous release, a transaction still committed after `abandon-wal`

**Found by** the independent test of atomicity, as a gap in the fix of [witness-1](witness-1-transaction-committed-after-loss-some-records.md). With upgraded brokers, consumers received only a part of the transaction.

**Cause.** That controller sends lost ranges only to brokers with a role in the partition, so other coordinators counted none.

**Fix.** It does send the cluster's entries to every broker, so [witness-1](witness-1-transaction-committed-after-loss-some-records.md) now uses one. A first version added a global count to the lost ranges, which left [quorum-2](quorum-2-earlier-lost-range-cancelled-new-loss.md).

**Test.** `AbandonWalTest.refusesThatCommitUnderAControllerOfThePreviousRelease`, which needs the previous release.
