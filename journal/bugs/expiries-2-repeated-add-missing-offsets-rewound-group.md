# expiries-2: a repeated `add-missing-offsets` rewound a group whose topic was deleted on Kafka

**Found by** the independent check of the fix of [switchover-5](switchover-5-second-run-add-missing-offsets-rewound.md), which missed this case.

**Cause.** The guard looked the earlier run up by Kafka's position, which no longer existed.

**Fix.** Without a position on Kafka, the script refuses to correct a partition of an earlier run.

**Tests.** `MigrationScriptsTest.keepsASwitchedPositionThatKafkaNoLongerHas` and `findings/expiries/deleted_source_rewinds_group.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
