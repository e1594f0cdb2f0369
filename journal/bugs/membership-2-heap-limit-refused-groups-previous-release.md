# membership-2: the heap limit refused groups that the previous release admits

**Found by** the independent check of the fixes for groups. Two KIP-848 groups of 1,400 members on 1,500 topics shared a broker with 6 GiB, which refused about 400 members.

**Cause.** Kafka keeps a copy of each subscribed topic name for each member, and the [heap limit](guards-7-small-groups-filled-heap-below-offsets.md) counted those copies.

**Fix.** `CorrectedShard` interns the names, and the estimate counts each once for its group. In a group of 100 such members without compressed references, a member takes a measured
84,000 bytes and an estimated 105,000, including its share of the group.

**Cost.** One lookup in the JVM's string table for each name of a new or loaded subscription.

**What remains.** The limit still exists. By calculation, that broker admits about 4,500 such members, and the stored size of a coordinator partition allows about 1,600.

**Test.** `GroupSizesTest.sharesTopicNamesBetweenMembers`.
