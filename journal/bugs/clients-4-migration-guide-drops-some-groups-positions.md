# clients-4: the migration guide drops some groups' positions

**Found by** the independent test of the clients. After the switch, one group skipped 10 records, one skipped 110, and a sink connector's repeated 100.

**Cause.** MirrorMaker's `OffsetSyncStore.translateDownstream` translates no position before a partition's first offset sync, and an empty partition has none.
Its default `groups.exclude` has `connect-.*`. The guide's check of the lag shows no row for a missing position.

**Fix.** The guide overrides `groups.exclude`. Its script `add-missing-offsets` sets each position that exists only on Kafka to the partition's start.
No copied record precedes such a position, so the group repeats nothing. The cost is one more step.

**Test.** The guide's settings and scripts were extracted from the page and run with Kafka and MirrorMaker 4.4.0: the three groups, a group with one translated
and one missing position, and two records of 5 MiB. Every group resumed at its position. CI has no Kafka cluster, so it does not repeat this.
