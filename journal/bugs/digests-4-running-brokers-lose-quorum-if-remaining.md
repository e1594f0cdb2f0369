# digests-4: running brokers lose the quorum if the remaining controller was not the first

**State:** fixed.
**Test:** `RpcControllerClientTest.reachesAnAddedLeaderAfterTheRemainingControllerHasChangedItsNodeId`

**Found by** the independent check of the fix of [followup-2](followup-2-running-brokers-never-reached-added-controllers.md), of which it is a remainder. The lists were A,B,C, then B, then B,D,E.

**Cause.** `SuccessorAddresses` compares addresses by node id, and B's has changed.

**Fix.** A process also adopts the list of its own cluster's leader if that list has the address at which it reached the leader. The cluster id excludes a stranger's list, which matching at any index would not.
