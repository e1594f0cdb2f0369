# console-1: old throughput and latency looked current when no broker answered

**Found by** the independent test of the console, after it killed all brokers under load.

**Cause.** The charts printed their last sample at any age. While only some brokers answered, they printed those brokers' sum as the
cluster's, and an unknown share of the load as 0%. The "last minute" of object requests was the last 60 samples of any age.

**Fix.** `OverviewSampler` adds a sample only if every running broker has rates, and says whether it did. Otherwise the charts' figures,
the cost and the shares are dashes. Means cover a time window.

**Cost.** The charts get no sample while the controller cannot reach one running broker, or at a new broker's first scrape.

**Test.** `ConsoleAccuracyTest.showsNoLatencyWhileNoBrokerAnswers` and `showsNoTotalThatLacksARunningBroker`.
