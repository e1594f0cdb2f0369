# reading-2: after one failed successor, a broker gets no overflow WAL

**State:** fixed.
**Test:** `OverflowWalTest.overflowsAfterASuccessorHasFailed`

**Found by** the design review of `d57fd0fe`, and reproduced by the independent test of replication.

**How it showed.** The overflow WAL's service was killed at its assignment. The producer then stopped at the end of the ordinary WAL.

**Cause.** The upload state looked at the WAL that was granted last, and appends at the newest writable one.

**Fix.** Both use `BrokerLog.findCurrentWal`.

**Check.** The test fails without the fix. The report's script `replication/failed-successor.py` held in 3 of 3 runs: no stall.
