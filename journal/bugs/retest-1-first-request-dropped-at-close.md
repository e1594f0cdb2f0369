# retest-1: a closing producer's first request was dropped at half of the budget

**State:** open. Partly fixed, and the rest has no expected-to-fail test.
**Test:** `DisconnectMemoryTest`

**Found by** an independent test of the fix of [overload-3](overload-3-disconnects-exhaust-direct-memory.md), before any release.

**How it showed.** 230 short-lived producers with `acks=0` each sent one record of 45 KB to a saturated broker, and closed during its pause of 0.2 s. 40 and 89 records were dropped, although all fitted the budget of closed connections.

**Cause.** Only a connection that had started an `acks=0` request could use the second half of that budget. One whose first request still waited for memory counted as `acks=all`.

**Fix.** The half applies only to a connection that has started Produce requests, none of them with `acks=0`. Parsing `acks` from the buffered bytes was rejected, because it needs a second parser for every version of the request.

**Cost.** Such connections then displaced known `acks=0` producers: [confirmations-1](confirmations-1-first-requests-displace-unacknowledged.md).
With the three quarters that they now get, the finder's script stores 207 of 230 records, in one run. Reading `acks` from the buffered header is the fix that is left to try.

**Changed test.** `DisconnectMemoryTest` sends only first requests, and expected less than half of the budget to start. It now expects between half and three quarters of it.
