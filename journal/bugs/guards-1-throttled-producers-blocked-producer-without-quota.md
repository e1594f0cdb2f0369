# guards-1: throttled producers blocked a producer without a quota

**Found by** the independent test of limits. Beside 200 throttled producers, another client's send of 900 KB took 30 s.

**Cause.** A paused connection read its next request whole, and kept it for the throttle time. The first request of a throttled client's
new connection also waited with its whole charge, for as long as its own timeout.

**Fix.** [guards-2](guards-2-requests-behind-waiting-one-blocked-other.md) covers the paused connection. A first request waits only while at most half of the request memory is used.
Otherwise it gets `REQUEST_TIMED_OUT` at once, and its retry waits in the socket of the paused connection.

**Cost.** A request with `acks=0` cannot be retried, so in that case it is appended without the delay. It is still charged to the quota.

**Tests.** `ConnectionMemoryTest.readsNoLargeRequestOfAThrottledConnection` and `RequestMemoryTest`.
