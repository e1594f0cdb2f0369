# linking-8: a group never starts while its source coordinator is down

**State:** fixed.
**Test:** `PositionsTest.eachGroupWaitsForItsOwnCoordinator`

**Found by:** A tester of links, at `d57fd0fe`.

**Trigger.** One offsets partition of the source is offline. Its group had no position after 75 s.

**Cause.** Other groups' successes reset the one outage timer.

**Fix.** Each group has its own. Only a failure of the whole source counts for all.

**Script.** `linking/unavailable-source-coordinator.py` of the bug reports held in 3 of 3 runs.
