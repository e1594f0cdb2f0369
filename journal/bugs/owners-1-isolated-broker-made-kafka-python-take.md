# owners-1: an isolated broker made kafka-python take the cluster for Kafka 0.9

**Found by** the independent check of the fix of [record-3](record-3-fenced-broker-without-controller-kept-naming.md), which caused it. A producer that started against an isolated broker never worked, also after the cut.

**Cause.** The broker closed the connection for ApiVersions. kafka-python then probes for old brokers, and the broker answered its ListGroups.

**Fix.** `StaleViewGuard` covers ListGroups and OffsetFetch too, and so every probe.

**Test.** `IsolatedBrokerTest`.
