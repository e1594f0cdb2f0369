# listener-3: a throttled client made the broker drop other clients' acks=0 records

**Found by** the independent test of the listener. A throttled client closed 8,000 connections with two requests each. Producers
without a quota that then flushed and closed lost up to 600 of 2,000 records.

**Cause.** The fix of [storage-1](storage-1-producer-acks-0-lost-records-preceded.md) charges all closed connections to one budget. A throttled connection kept its charge
for its whole throttle time, and the next connection that closed was dropped, whoever held the memory.

**Fix.** A closed connection that waits for its quota also needs a reservation in `ThrottledMemoryShares`: one tenant's may hold half of
the budget, and all together three quarters. That includes a connection that is throttled only after its close, and one whose only
request is delayed.

**Cost.** A throttled tenant loses the `acks=0` requests of its closed connections beyond half of the budget instead of all of it. The broker logs that.

**Tests.** Three tests of `ConnectionMemoryTest` fail without the fix: `keepsOtherClientsRequestsAfterThrottledConnectionsClose`,
`keepsThrottledRequestsWithinTheTenantsShare` and `limitsClosedConnectionsWhoseOnlyRequestIsDelayed`.
