# trace-1: a member that had left kept its partitions forever

**Found by** the independent check of clients' records. A KIP-848 member closed while its coordinator's WAL was full, or during a move that
was abandoned. 100 s later the group still had it, and two of four partitions had no consumer.

**Cause.** Kafka cancels a member's timers before it writes the removal. When the append fails, its runtime restores the member but not the timers.
In Kafka an unload follows such a failure, whereas here the shard stays.

**Fix.** Within 10 s of any removal, `SessionTimerRepair` looks for a member without a session timer, and then schedules all timers again as a
load does. Reloading the shard, as the report suggested, would fail the other groups' joins. Never cancelling the timers would keep departed members' ids in memory without a budget.

**Test.** `GroupCoordinatorTest.expiresAMemberWhoseDepartureWasRolledBack`.
