# replication-5: a topic's deletion in an outage prevents the overflow WAL

**State:** fixed.
**Test:** `OverflowWalTest.overflowsAfterADeletionHasRemovedTheRecordsOfTheStalledFlush`

**Found by** the independent test of replication, at `d57fd0fe`.

**How it showed.** A deletion removed all of a broker's unuploaded records during a stalled flush. Another topic's producer later stopped at the end of the ordinary WAL.

**Cause.** `Flusher` forgot the stall for an empty backlog, while the stalled flush still kept any other from starting.

**Fix.** The stall lasts as long as that flush.

**Check.** The test fails without the fix. The report's script `replication/deletion-hides-stall.py` held in 3 of 3 runs: no stall.
