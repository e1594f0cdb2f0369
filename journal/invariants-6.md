# invariants-6: a move during a rebalance fenced a restarted static member

**Found by** an independent test of the core. Kafka 4.4 does the same. The only running instance ended with `FencedInstanceIdException`.

**Cause.** In a rebalance, Kafka gives a static member a new member id, but stores it only with the leader's SyncGroup. The next coordinator loaded the old id.

**Fix.** `StaticMemberRecords` stores the id in a copy of the last generation's record, and the JoinGroup response waits for that write.
The format is unchanged. Storing the group's current state instead would make the next coordinator load an unfinished generation as stable.

**Cost.** One record of the group for each such restart, as Kafka writes for a restart in a stable group. The record stays in memory, and shares its arrays with the members.

**Tests.** `StaticMemberRecordsTest` and `findings/invariants/move_fences_static_member.py`.
