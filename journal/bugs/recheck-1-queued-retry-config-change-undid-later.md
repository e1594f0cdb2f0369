# recheck-1: a queued retry of a config change undid later ones

**Found by** the independent check of the fix of [control-2](control-2-timed-out-config-change-still-undid.md). librdkafka's retry waited behind the first attempt on one connection
during a cut of 5 s. It then restored `retention.ms=1000`, and 100 of 100 later records were deleted.

**Cause.** A request's age and its base version dated from the start of its handler.

**Fix.** `ArrivalTimes` dates each request from the read of its bytes, and `ViewVersionHistory` gives the view's version at that time.
A connection keeps reading until 4 KiB of small requests wait. What the socket holds beyond that dates from when the reads stopped.

**Rejected.** Dating everything that is read soon after a wait from that wait's start needs no read-ahead. But a client that alters a topic directly after its slow
creation would then conflict with itself. Closing the connection after a slow change misses a change that waits behind another kind of request.

**Cost.** A pipelined change that waits over 1 s behind another change of the same resource gets `NOT_CONTROLLER`.

**Tests.** `StaleAdminRequestTest.keepsALaterChangeWhenARequestHasWaitedBehindAnother`, `ArrivalTimesTest` and
`ConnectionMemoryTest.readsFewSmallRequestsBehindAWaitingOneAndKeepsTheirArrivalTimes`.
