# invariants-7: a move undid the acknowledged removal of a static member

**Found by** an independent test of the core. Kafka 4.4 does the same. The member's partitions had no consumer for its session timeout of 10 minutes.

**Cause.** As in [invariants-6](invariants-6.md), the change was stored only at the rebalance's end.

**Fix.** Before the response, `StaticMemberRecords` stores the member with a session timeout of 1 ms. A coordinator that loads it expires it and rebalances.
Omitting the member would leave a stable group with unassigned partitions.

**Not changed.** A dynamic member's departure just before a move is still noticed only after its session timeout, like its crash.
Storing each would write the whole group's record for every consumer that closes.

**Tests.** `StaticMemberRecordsTest` and `findings/invariants/move_restores_removed_member.py`.
