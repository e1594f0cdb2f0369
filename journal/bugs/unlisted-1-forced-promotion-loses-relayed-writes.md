# unlisted-1: a forced promotion loses acknowledged relayed writes

**State:** fixed.
**Test:** `LinkFailureTest.aRelayedWriteIsAcknowledgedOnlyWithItsCopyAndRefusedDuringABacklog`, `LinkFailureTest.aBatchInFlightWaitsForItsCopyThroughAMoveOrAPause`

**Found by:** The review of the project's own files, which already admitted it.

**Trigger.** 500 of 500 writes from during a backlog were lost.

**Cause.** During a backlog or a move, the relay acknowledged without the copy.

**Fix.** Every acknowledgement waits for the copy, also through a move or a pause. During a backlog, a batch is refused before it is relayed. [The decision](../decisions/link-proofs.md) has the cost.

**Script.** `linking/forced-promotion-backlog.py` of the bug reports is now inconclusive, because its writes are refused. The first test replaces it.
