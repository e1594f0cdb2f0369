# successors-1: a move fenced a static member that had restarted after its expiry

**Found by** the independent check of the fixes of [invariants-6](invariants-6-move-during-rebalance-fenced-restarted-static.md) and [drivers-4](drivers-4-librdkafka-2-1-consumer-stops-reading.md). No fix caused it.

**Cause.** `DepartedMembers` recorded only the members that a request removed.

**Fix.** It also records those that a group's timer removes.

**Tests.** `DepartedMembersTest.doesNotFenceTheSuccessorOfAnExpiredMember` and `findings/successors/move_fences_successor_of_expired_member.py`.
