# reports-3: a renamed librdkafka consumer never starts after its coordinator's move

**State:** fixed.
**Test:** `RoutedRequestsTest.answersRequestsWithSeveralTargetsEquallyOnEveryBroker`

**Found by** reproducing public bug reports. librdkafka 2.14.1 had its own `client.id`, software name and software version, and called `assign()` after a move.
Four consumers got no record within 45 s.

**Cause.** After `NOT_COORDINATOR` in OffsetFetch, librdkafka never starts the partitions. The workaround needed a recognized name.

**Fix.** The former coordinator [forwards](../decisions/request-routing.md) the request, for every client. Each consumer then got its 90 records.
