# leads-5: a refused `abandon-wal` let half a transaction commit

**State:** fixed.

**Test:** `TakeoverTest.abandonsUnreachableWalsOfCoordinatorsOnlyWhileEachIsRequested` of the controller.

**Found by** the tester of untried leads.

**Cause.** A request exempted its WAL for the whole term, so a later abandonment of another WAL did not wait for that WAL's isolated coordinator.

**Fix.** The exemption ends 3 s after the last request. Two unreachable WALs now need two commands that run at the same time.

The test replaces `abandonsUnreachableWalsOfCoordinatorsOnceEachWasRequested`, which expected the exemption to last after the first command had given up.

**Script.** `leads/refused-abandon-exempts-wal.py` held in 1 of 1 runs.
