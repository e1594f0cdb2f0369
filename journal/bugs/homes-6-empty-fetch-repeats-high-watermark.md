# homes-6, replication-6: a home's empty Fetch response repeats an earlier high watermark

**State:** fixed.
**Test:** `FetchForwarderTest.reportsNoEarlierHighWatermarkWhileAnOwnerIsPaused`, `endsTheWaitAtAnIdleOwnerForEachResponse`

**Found by** the final check of 0.4.0, in 3 of 195,354 reads under faults. An independent tester then showed it in 30 of 30 responses, by pausing the owner for 0.5 s.

**Cause.** If the owner did not answer within the request's `max.wait.ms`, the home responded with the offsets of that connection's previous response.

**Fix.** A response waits for each owner's answer to a request that was sent after the client's. [The design](../decisions/fresh-fetch-offsets.md) has the options.

**Script.** `replication/home-reports-stale-watermark.py` of the bug reports held in 2 of 2 runs.
