# capacity-1: a new topic makes the leader overestimate the state

**Found by** the independent check of the capacity fixes. With 1.4 MB of state, topic creations failed with `POLICY_VIOLATION`, and the
autoscaler asked for 22 brokers instead of 10. The fix of [fleet-3](fleet-3-capacity-ignores-wal-state-ring.md) caused it.

**Cause.** The leader multiplied a WAL's current partition count by the mean size from before the creation.

**Fix.** A broker also reports the partition count of its mean. Further partitions count 64 bytes each.

**Cost.** One more component in the heartbeat. Partitions that have just moved count as empty until their new owner's next report.

**Tests.** `CapacityTest.countsPartitionsCreatedSinceTheLastReportAsEmpty`, `findings/capacity/topic-creation-overestimates-state` and
`topic-creation-inflates-desired-brokers`.
