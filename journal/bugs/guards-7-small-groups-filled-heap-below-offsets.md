# guards-7, coordinators-13: small groups filled the heap below the offsets limit

**State:** fixed.
**Test:** `CapacityTest.givesABrokerWithLessMemoryOnlyTheGroupsThatFitItsHeap`, `CoordinatorStateSamplerTest`

**Found by** the independent tests of the guards and of the coordinators. Two brokers with 512 MiB of heap accepted 560,000 groups of one offset. After a kill, the survivor ran out of memory.

**Cause.** The limit and the placement counted stored bytes, about 100 for such a group. It takes over 1 KB of heap. A commit whose offsets were all refused also created its group.

**Fix.** Each shard estimates its heap as it applies records (`GroupSizes`). Growth stops at 1/5 of the heap, or at 1/4 with the reserves, and a broker takes over up to half of its heap.
The limits of a partition and of the state ring still count stored bytes only. A broker reports a partition's larger share of the two capacities, so the controller's commands are unchanged.

Stored state is always loaded. If it exceeds half of the heap, its broker reports itself as exactly full. Without that, some of an upgraded cluster's groups would stay offline after the next restart.

The constants come from the live heap of one shard after a full collection, without compressed references and without timers:

| Each | Measured bytes | Estimate |
|---|---|---|
| Group with one offset | 1,324 | 1,347 |
| Group with one offset in each of 100 topics | 45,044 | 45,690 |
| Group with 10,000 offsets | 1.66 million | 1.70 million |
| KIP-848 group with one partition | 5,261 | 6,300 |
| The same with 1,500 topics of 27 partitions | 10.2 million | 11.7 million |
| Further member that subscribes to 1,500 topics, before [membership-2](membership-2-heap-limit-refused-groups-previous-release.md) | 153,000 | 171,000 |
| Streams group with 5,000 tasks | 0.84 million | 1.21 million |

**Cost.** A broker with 2 GiB of heap accepts about 340,000 groups of one offset. The estimates themselves take about 200 bytes for such a group, which the table includes, and one more lookup for each committed offset.

**Tests.** `GroupLimitTest.refusesSmallGroupsAtTheHeapLimitAndReleasesDeletedOnes` and `releasesTheHeapOfAFailedWrite`, `GroupSizesTest`, `CoordinatorStateSamplerTest`.

## Brokers with different heaps

The reported share is exact only between brokers with the same ratio of heap to capacity. A broker whose WAL bounds its capacity understates its groups for one with a smaller heap.
A test of the sampler showed this, and these attempts kept a single size:

| Attempt | Result |
|---|---|
| Every broker counts half of a partition's heap, as one whose heap bounds its capacity does | The test still fails, because the report ends at exactly full. Groups that take 1/8 of a large broker's heap capacity also count as all of it, so an equal broker with groups of its own cannot take them over |
| The same without ending at exactly full | The test passes, and `reportsExistingStateAboveTheHeapCapacityAsExactlyFull` fails. The groups exceed their own broker's capacity, so they stay offline after its restart |
| The same with a capacity that ignores the WAL. Not built | Placement no longer sees which WAL has room. With the default heap and WAL, the autoscaler would see 2/3 of the demand, and offsets would be refused first |

Each harms fleets of equal brokers, so none was kept.

**Why one size cannot be right.** Take two brokers with the same WAL and different heaps, both of which hold a WAL's worth of transactional ids.
The controller compares a sum of sizes with one capacity for each broker. If both capacities stand for the WAL, they are equal, and any groups that the
larger broker may hold also fit on the smaller. If they differ, then either the smaller is refused ids that it can hold, or the larger is sent more than its WAL accepts.
A fix needs the heap as a second size in the replicated state, where it decides on moves and drains. That is a new command and a new feature level.

**Fix.** From feature level 2, `CoordinatorState` has that second size, and `CoordinatorCapacity` applies its rules to both. Groups that fit on no survivor
stay offline with a warning. The sampler's test asserted that one size suffices, so the controller's test replaces it. No real cluster with different heaps has run this.
