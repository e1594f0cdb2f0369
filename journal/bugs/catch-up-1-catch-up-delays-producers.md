# catch-up-1: consumers that catch up delay producers by hundreds of milliseconds

**State:** fixed.
**Test:** `ColdFetchTest.sendsLargeResponsesOfALaggingConsumerOnABulkLoop`, `ConnectionMoveTest`

**Found by** measuring the cost of the fix of [saturation-4](saturation-4-paused-consumers-never-catch-up.md). While three groups of Java consumers read the last 25 s from the hot cache, the acknowledgement p99 was 203 to 274 ms.

**Cause.** Their responses of up to 8 MiB were built and sent on the log's thread, and no rate limit applies to the hot cache.

**Fix.** Such a connection moves to a bulk loop before its response is written. The p99 is then 14.6 to 15.9 ms, in three runs. See [the decision](../decisions/lagging-consumers.md#producers-beside-a-catch-up).
