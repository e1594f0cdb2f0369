# reports-8: a throttled reassignment failed for 300 partitions

**State:** fixed.
**Test:** `LargeChangesTest.storesTheThrottledReplicasOfALargeReassignment`

The limit of 4,096 characters for a topic setting also covered the lists of throttled replicas. Each may now have 32,767, the longest string of Kafka's
protocol. The controller's limit of 16,384 characters for all settings of a topic is part of a transition, so it rises only at feature level 2.
