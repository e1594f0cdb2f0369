# frameworks-4: a group that was rewound during a migration skipped records

**Found by** the independent test of frameworks. A group was reset on Kafka from 4,200 to 1,000, and resumed on Tidelog after record 4,200.

**Cause.** MirrorMaker writes a checkpoint for a rewound position, but only ever raises the target's offset. `add-missing-offsets` left existing offsets alone.

**Fix.** The script reads the checkpoints, and lowers each position to its last one, unless the group is at the partition's end on Kafka.
If that checkpoint is ahead of the position on Kafka, or the position was deleted there, it fails: MirrorMaker would undo any correction.
After a change it waits for two of MirrorMaker's intervals, and compares again. An optional topic protects topics that were switched earlier.

**Cost.** The script takes 10 to 35 s more. A checkpoint for an old position is coarse: the group above resumed at record 1.

**Tests.** `MigrationGuideTest.setsThePositionsOfRewoundAndLateGroupsOrFails` runs the page's own code blocks with Kafka and MirrorMaker.
`findings/frameworks/migration-under-faults.py` passes.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
