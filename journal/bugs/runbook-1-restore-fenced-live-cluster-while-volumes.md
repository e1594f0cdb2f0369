# runbook-1: a restore fenced a live cluster while the volumes delayed writes

**Found by** the independent test of the operator's runbooks. The volume service held all writes for 12 s and answered reads. A restore beside three live
controllers succeeded, and they stopped serving.

**Cause.** The fix of [tools-4](tools-4-restore-fenced-live-cluster-after-pause.md) timed only reads, so delayed heartbeats looked like stopped controllers.

**Fix.** Each poll of a restore also rewrites the leader's heartbeat block with its own content. A slow write restarts the observation like a slow read.
Without `--into`, the command still writes nothing.

**Cost.** One read and one write of each volume in each poll.

**Test.** `MirrorTakeoverTest.aRestoreBesideALiveClusterRefusesAfterAStallOfWrites`, which fails without the fix.

With 400 ms for each volume operation, the independent check measured 65 to 68 s for a full restart of the controllers instead of 17 s, and 103 to 107 s for a restore instead of 63 s.
