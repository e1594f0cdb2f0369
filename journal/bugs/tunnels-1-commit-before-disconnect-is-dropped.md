# tunnels-1: a forwarder drops a commit that precedes a disconnect

**State:** fixed.
**Test:** `LateWriteTest.executesACommitThatPrecedesADisconnect`

**Found by** the tester of the [checks of forwarded writes](../decisions/late-forwarded-writes.md), on `fda5d9f0`. With no fault, 84 of 90 commits that were followed by a close had no effect through a hop, against 2 of 30 on 0.4.0 and none at the coordinator.

**Cause.** The close overtook the permit's round trip, and the forwarder then dropped the write. Its author had assumed that no client closes so soon. In 0.4.0 too, a close before the first round sent the request to the local handler.

**Fix.** The first round ignores the close, and the permit outlives the client. The write is still dropped if it is over 1 s old, because that client may have timed out. It is never repeated.
