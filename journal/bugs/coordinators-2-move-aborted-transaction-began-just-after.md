# coordinators-2: a move aborted a transaction that began just after a controller outage

**Found by** the independent test of the coordinators.

**Symptom.** 3 of 30 transactions were aborted at the next move of their coordinator, and their producers were fenced.

**Cause.** Their start had the early time of [coordinators-1](coordinators-1-controller-outage-set-cluster-time-back.md), and the next owner computed the remaining time from it.

**Fix.** That of coordinators-1. The start is an upper bound, and the next owner compares it with the lower bound; see [J41](J41-jump-cluster-time-aborted-loaded-transaction.md).

**Cost.** None beyond those two.

**Tests.** `ClockAgreementTest.ignoresReportsThatWaitedForAnElection` and `TransactionShardTest.timesLoadedTransactionByTheLowerBound`.
