# checker-3, routing-3: a resumed reader deletes a re-created topic

**State:** fixed.
**Test:** `LateWriteTest.closesTheConnectionsOfANodeThatWasPaused` and `refusesAWriteWhosePermitHasExpiredAndPassesAChangeWithItsAge`

**Found by** the testers of recorded client histories and of routing, on `d57fd0fe`.

DeleteTopics and DeleteRecords timed out at a paused reader and succeeded elsewhere. The reader resumed, and deleted the re-created topic and the later records.

**Cause.** Nothing fences a reader, and the broker counted a request's age from its arrival in the tunnel.

**Fix.** A reader ends its own `NodeEpoch` after a pause of 1.5 s, whichever thread runs first. A forwarded change carries its age, relative to the broker's permit, which also covers a cut between the two.
The reader's epoch is not in the controllers' state; [the decision](../decisions/late-forwarded-writes.md) says why.

**Scripts:** `checker/paused-reader-deletes-later-records.py` and `routing/reader-delayed-deletion.py` of the bug reports hold.
