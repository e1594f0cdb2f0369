# assignors-1: a group kept rebalancing, and a stopped static member never expired

**Found by** the independent check of the fix of [followup-3](followup-3-after-coordinator-move-group-refused-member.md), which caused it.

**Cause.** Each retry of the deferred consumer started a rebalance, and each rebalance that timed out restarted the absent member's session timer.

**Fix.** That fix is undone for groups with static members. A rebalance removes an absent dynamic member, so those groups need only one.

**Tests.** `ClassicProtocolsTest.startsNoRebalanceThatWouldWaitForAStoppedStaticMember` and `findings/assignors/absent_member_never_expires.py`.
