# switchover-1: after `reset-copy`, a group skipped new records in a partition that was empty at the switch

**Found by** the independent check of the changed migration guide. The group had position 100 in the empty partition, and skipped 100 records.

**Cause.** MirrorMaker committed the first copy's checkpoint again. `add-missing-offsets` took the missing position on Kafka for 0, which was the partition's end, and kept the position of a group at the end.
It came with `29f5a360`.

**Fix.** That exception no longer applies to a partition whose checkpoint is discarded.

**Cost.** None.

**Tests.** `MigrationScriptsTest.resetsThePositionInAnEmptyPartitionOfARecopiedTopic` and `findings/switchover/empty_partition_keeps_position.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
