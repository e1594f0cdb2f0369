# handbook-2: the repair's tombstones could miss, and `check-copy` approved the incomplete copy

**Found by** the independent test of the operator's procedures. Two of four topics had only the last 50 of their 150 records.

**Cause.** The guide named no tool for the tombstones, and librdkafka's partitioner differs from MirrorMaker's. `check-copy` read no copied record.

**Fix.** `reset-copy` does the whole repair with Kafka's Java producer, and replaces the recorded topic id last. `check-copy` fails for a key that is
in two partitions of `mm2-offsets.kafka.internal`, and if the clusters have different records at offset 0 of a partition.

**Limits.** That comparison covers the timestamp and the start of the key and value, in the partitions that both reads reach within 20 s.
A comparison of all records was rejected: it would read the whole topic twice while the producers are stopped, and each cluster applies retention and compaction at its own times.

**Cost.** `check-copy` reads the topic from both clusters for up to 20 s, while it reads MirrorMaker's positions.

**Tests.** `MigrationGuideTest.comparesTheClustersInsteadOfTrustingMirrorMaker` and `refusesTheCopyOfATopicThatWasRecreatedOnKafka`.
`findings/handbook/tombstone_in_other_partition.py` now repairs with `reset-copy`. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
