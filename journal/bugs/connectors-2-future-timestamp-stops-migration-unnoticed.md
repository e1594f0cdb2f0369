# connectors-2: a future timestamp stops the migration unnoticed

**Found by** the second independent test of the connectors. One record 2 hours ahead ended MirrorMaker's task, and the guide's check passed with half of the records.

**Cause.** The guide excluded `message.timestamp.after.max.ms`, so topics got the default of 1 hour. It checked only the groups' lag on Tidelog.

**Fix.** The guide copies that setting, and lifts the cluster's default for a source that lacks it. Its script `check-copy` reads MirrorMaker's committed
source offsets, and fails if Kafka has a later committed record. The cost is 10 s for each topic, and for each partition that ends with a marker.

**Test.** The tester's run with MirrorMaker 4.4.0 now copies every record. In the run of [clients-4](clients-4-migration-guide-drops-some-groups-positions.md), `check-copy` failed for the one topic with an
uncopied record, and passed for a plain, an empty and a transactional one. Neither run is part of CI.
