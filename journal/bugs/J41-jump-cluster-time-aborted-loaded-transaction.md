# J41: a jump of the cluster's time aborted a loaded transaction early

**Found by** the history checker, before the cluster had a common time, and again by reading. [coordinators-2](coordinators-2-move-aborted-transaction-began-just-after.md)
and [coordinators-17](coordinators-17-broker-without-cluster-time-became-coordinator.md) showed it on real processes.

**Symptom.** A transaction was aborted at its coordinator's move, before its timeout, and its producer was fenced.

**Cause.** The start could be too early, and the next owner's time too late.

**Fix.** The remaining time is the start (an [upper bound](coordinators-3-one-clock-behind-expired-new-data.md)) plus the timeout, less the lower bound. Without a
lower bound it is the whole timeout. The lower bound also ignores a step of all clocks for 5 to 10 minutes.

**Cost.** While the bounds differ, each move prolongs an open transaction by up to their difference, and at most by its timeout.

**Test.** `TransactionShardTest.timesLoadedTransactionByTheLowerBound`.
