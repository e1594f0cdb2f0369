# invariants-7: a move undid the acknowledged removal of a static member

**Found by** an independent test of the core. Kafka 4.4 does the same. The member's partitions had no consumer for its session timeout of 10 minutes.

**Cause.** As in [invariants-6](invariants-6-move-during-rebalance-fenced-restarted-static.md), the change was stored only at the rebalance's end.

**Fix.** That of invariants-6. The next coordinator expires the member after 1 s, and rebalances.

**Tests.** `DepartedMembersTest` and `findings/invariants/move_restores_removed_member.py`.
