# fleet-3: capacity ignores the WAL's state ring

**Found by** the independent test of the fleet. With 195 MiB of producer state on each of two brokers, a drain was accepted and never
ended. One broker with a WAL of 64 MiB served 100,000 partitions, and left 12,800 offline after a restart.

**Cause.** A WAL accepts handoffs up to a third of its state ring, because a rotation needs room for a second copy. No check counted
that limit, and the limits of the kinds of state added up to more. A rotation also padded every 32 snapshots to a block, so idle
partitions took twice their counted size and could exhaust the ring below the limit.

**Fix.**

- Producers and transactional ids grow only until all state takes 7/24 of the ring (`StateUsage`).
- Brokers report their state's size. The leader refuses a drain or a topic that the remaining WALs cannot hold, `status` warns if the
  state would not fit after a failure, and the autoscaler counts it (`StateRingCapacity`).
- A takeover sends the coordinators' partitions first.
- A step of a rotation writes at least 6 KiB.

**Cost.** A WAL admits one new partition for each 2 KiB: 32,768 at the smallest size, and more than a heap of 16 GiB holds at the
default. Producers get less than 1/16 of the WAL once the other state exceeds 1/96 of it.

**Limits.** As with memory, too few survivors serve what fits. A cluster that already exceeds the limit needs a larger
`wal.capacity.bytes`, which `status` names. For groups, see [capacity-4](capacity-4-broker-accepts-more-offsets-than-recover.md). Concurrent topic creations
are each checked against the applied state. A new leader knows only the partition count of a broker that has already failed.

**Tests.** `CapacityTest.refusesADrainAndWarnsBeyondTheCapacityOfTheStateRings` and `refusesMorePartitionsThanTheStateRingHoldsButNotARepeatedCommand`,
`StateCapacityTest`, and `findings/fleet/producer-state-blocks-drain`. `findings/fleet/small-wal-restart-leaves-partitions-offline` asked for
100,000 partitions at once, which is now refused. It now creates as many of them as the cluster accepts, and requires at least 30,000.
