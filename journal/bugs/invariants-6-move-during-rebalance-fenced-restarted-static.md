# invariants-6: a move during a rebalance fenced a restarted static member

**Found by** an independent test of the core. Kafka 4.4 does the same. The only running instance ended with `FencedInstanceIdException`.

**Cause.** In a rebalance, Kafka gives a static member a new member id, but stores it only with the leader's SyncGroup. The next coordinator loaded the old id.

**Fix.** `DepartedMembers` stores the replaced member as expired, as for [drivers-2](drivers-2-coordinator-move-undid-acknowledged-leavegroup.md), whose limits and cost apply. The next coordinator releases its instance id, so the
successor gets `UNKNOWN_MEMBER_ID` and joins again.

**Failed attempt.** Storing the new id in a copy of the group's record caused [assignors-2](assignors-2-static-members-left-restarted-blocked-other.md).

**Tests.** `DepartedMembersTest` and `findings/invariants/move_fences_static_member.py`.
