# reading-8: the aborted moves of a slow source were blamed on their targets

**State:** fixed.

**Test:** `MoveCountTest.spreadsATakeoverOverTheTargetsOfASlowSourceWhoseMovesWereAborted`, `drainsASlowSourceAlthoughOneTargetStoresNoState` and `shedsLoadOnceASlowSourceWhoseMovesToAllTargetsFailedCanHandOff`.

**Found by** the design review, by reading. The first test reproduced it: after one aborted round of a slow drain, a takeover gave three of six healthy brokers nothing.

**Cause.** `HandoffAttemptMonitor` recorded every abort against its target, which takeovers and drains then avoided for 30 s.

**Fix.** If the source is slow, silent or degraded and the target is not, only that source avoids the target. If it has failed with over half of the targets, it avoids none.

Two mistakes followed. The first version asked for the holder of a revoked target, which threw in the leader; three seeds of `SimulationTest` showed it. It also let a source avoid all targets, so that it could shed nothing for 30 s.

**Script.** The review has none.
