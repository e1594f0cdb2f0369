# runbook-3: a copy of a controller took the mirror over while the volumes delayed writes

**Found by** the independent test of the operator's runbooks. The copy started during a stall of 15 s, and served after it in place of the live leader.

**Cause.** That of [runbook-1](runbook-1-restore-fenced-live-cluster-while-volumes.md), in `MirrorCheck`.

**Fix.** Each poll first writes the controller's ordinary heartbeat.

**Cost.** After a restart of a majority during such a stall, the leader serves 9 s after its end.

**Test.** `MirrorTakeoverTest.aCopyDoesNotServeAfterAStallOfWrites`, which fails without the fix.
