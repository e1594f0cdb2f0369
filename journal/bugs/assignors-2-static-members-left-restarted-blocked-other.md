# assignors-2: static members that left or restarted blocked other groups' commits

**Found by** the independent check of the first fix of [invariants-6](invariants-6-move-during-rebalance-fenced-restarted-static.md), which caused it. With 300 members, another group's commit took 14 to 20 s.

**Cause.** Each request wrote the group's whole record of 14 MB.

**Fix.** That fix was replaced by `DepartedMembers`, which stores 12 bytes for each member, and combines waiting changes.

**Tests.** `DepartedMembersTest.storesRemovalsWithoutRewritingTheGroup`, and `static_members_leave.py` and `static_restarts_in_rebalance.py` in `findings/assignors`.
