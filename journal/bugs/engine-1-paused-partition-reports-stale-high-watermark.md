# engine-1: a paused partition reports a high watermark below an acknowledged offset

**State:** fixed.
**Test:** `PausedFetchTest`

**Found by** an independent tester. During the replacement of a WAL, librdkafka reported the end of a partition before a record that was already acknowledged.

**Cause.** A dual write is acknowledged before the handoff's outcome publishes it, and Fetch listed the paused partition with its earlier offsets.
A former owner that has not yet learned the outcome of a move did the same.

**Fix.** If the pause began before the request, an incremental response omits the partition, and a full one waits for the outcome. A later pause delays nothing, so consecutive handoffs do not add up.
An error instead would make librdkafka back off for 500 ms at each move.

**Script.** The tester's `dual-write-stale-high-watermark.py` held in one run with `--pause`, and in one without.
