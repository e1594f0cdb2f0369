# leads-6: a replaced static member fences its successor

**State:** fixed.
**Test:** `DepartedMembersTest.fencesAMemberThatWasReplacedInARebalanceBeforeAMove`

**Found by** an independent tester of 0.4.0. A paused instance was replaced during a rebalance, and the coordinator moved. The instance then got `UNKNOWN_MEMBER_ID`, joined again and fenced its successor.

**Cause.** The next coordinator knew that the member had departed, but not that it was replaced.

**Fix.** The record of loaded timers also stores the replacement, until the rebalance has ended. Earlier releases ignore that entry. It covers the member of the last stored generation,
and not an instance that both joined and was replaced within that rebalance.

**Script.** `leads/replaced-member-fences-successor.py` of the bug reports held in 2 of 2 runs.
