# handbook-1: after the second copy of a re-created topic, a switched group skipped new records

**Found by** the independent test of the operator's procedures. The group's position was 401 in a partition that ended at 201, so it skipped 200 records.

**Cause.** MirrorMaker never lowers a checkpoint, and committed that of the first copy. `add-missing-offsets` trusted it.

**Fix.** `check-copy` records each partition's end on both clusters. `add-missing-offsets` gives that end on Tidelog to a group that no record follows on Kafka.
It now runs after `exclude-from-mirror`, so MirrorMaker cannot undo this. The recorded end is used, because the current one would skip records if the script ran after the producers' start.
For other positions, it ignores a checkpoint that is above Tidelog's end or belongs to a topic that `reset-copy` has reset. The step that waited for the lag is gone.

**Cost.** A group in the middle of a topic that was copied twice must read to the end on Kafka.

**Tests.** `MigrationGuideTest.comparesTheClustersInsteadOfTrustingMirrorMaker` and `findings/handbook/recopy_keeps_old_position.py`,
whose switch has the new order of steps. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
