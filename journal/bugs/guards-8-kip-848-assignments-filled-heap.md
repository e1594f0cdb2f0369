# guards-8: KIP-848 assignments filled the heap

**Found by** the independent test of the guards. 34 groups that subscribed to 40,500 partitions ended a broker with 512 MiB of heap.

**Cause.** A heartbeat was charged with its own size, but the assignment follows the topics' partition counts.

**Fix.** The assignors are wrapped, and check the growth of each new target assignment against the [heap limit](guards-7-small-groups-filled-heap-below-offsets.md) (`AssignmentLimit`). A check at the join would miss regular
expressions, and topics or partitions that are created later. An unresolved regular expression counts as if it matched every topic.

**Cost.** At the limit, every heartbeat of a group that needs a larger assignment gets `COORDINATOR_NOT_AVAILABLE`, also if the group was running. It continues when there is room.

**Test.** `GroupLimitTest.refusesAssignmentsOfATopicThatIsCreatedAfterTheJoins`.
