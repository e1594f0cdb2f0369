# coordinators-17: a broker without the cluster's time became a coordinator

**Found by** the independent test of the coordinators.

**Symptom.** The controller had lost two of three brokers, and the third restarted. It answered no offset commit, and aborted a
transaction by its own clock, which was 10 minutes ahead.

**Cause.** The leader gave no time until three hosts had reported, but the broker registered and took partitions without one.

**Fix.** After the first 3 s of its term, the leader answers with [bounds](coordinators-3-one-clock-behind-expired-new-data.md) from the clocks that it has. A broker
reports before it registers, and registers only once it has a time. A loaded transaction gets its whole timeout while there is no
lower bound. A leader of the previous release counts only registered brokers, so a broker does not wait for that one.

**Cost.** A broker's start has two more exchanges with the leader. It waits up to 3 s if the leader is new and fewer than three
of the known hosts report.

**Tests.** `ClockAgreementTest.synchronizesABrokerBeforeItRegistersWhileTheOthersAreUnreachable` and
`TransactionShardTest.timesLoadedTransactionByTheLowerBound`.
