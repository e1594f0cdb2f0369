# console-4: figures were briefly wrong, and groups vanished

**Found by** the independent test of the console (the first three rows), and by reading the code for the same mistakes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The first throughput was twice the real one | A sample got its time after the storage probes, which are slow at first | Rates use the arrival time of each broker's answer | `ConsoleAccuracyTest.computesRatesOverTheIntervalBetweenScrapes` |
| Groups left the table while a broker was frozen | The list had only the groups of the brokers that answered | While a partition of `__consumer_offsets` is missing, known groups stay with dashes, and the table has a warning | `ConsoleAccuracyTest.keepsKnownGroupsWithoutLagWhileTheirCoordinatorDoesNotAnswer` |
| A broker had 0 B/s and nothing to upload after an election | A new leader has no load reports | The console uses the broker's own metrics. So does `status`, if it reaches the broker | `ConsoleAccuracyTest.showsTheLoadOfABrokerThatHasNotReportedToANewLeader` |
| A topic's rate was too low after its broker returned | A partition without a previous offset counted as idle | The rate is a dash | `OffsetSamplerTest.reportsNoRateIfThePreviousSampleLacksAPartition` |
| All brokers were unresponsive if the leader failed between two queries | `HealthSampler` kept the cluster, but asked no broker | It describes the cluster last | None |

**Cost.** A broker's rates are dashes until a page's second refresh.
