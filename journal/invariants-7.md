# invariants-7: a move undid the acknowledged removal of a static member

**Found by** an independent test of the core. Kafka 4.4 does the same. The member's partitions had no consumer for its session timeout of 10 minutes.

**Cause.** As in [invariants-6](invariants-6.md), the change was stored only at the rebalance's end.

**Fix.** Before the response, `StaticMemberRecords` stores the member with a session timeout of 1 ms. A coordinator that loads it expires it and rebalances.
Omitting the member would leave a stable group with unassigned partitions.

[drivers-2](drivers-2.md) is the same mistake for dynamic members.

**Tests.** `StaticMemberRecordsTest` and `findings/invariants/move_restores_removed_member.py`.
