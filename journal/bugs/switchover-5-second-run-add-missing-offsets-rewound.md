# switchover-5: a second run of `add-missing-offsets` rewound a switched group

**Found by** the independent check of the changed migration guide. The group's position fell from 401 to 101.

**Cause.** The script could not distinguish the group's own commit on Tidelog from an outdated checkpoint.
It came with `29f5a360`.

**Fix.** A successful run records the positions on both clusters in `switched-positions.csv`. A later run refuses to correct one that has changed only on Tidelog.
Refusing every second run was rejected: a group that moves on Kafka after a rehearsal needs another correction.

**Cost.** The script also refuses if MirrorMaker moved the position between two runs and it needs a correction. The operator then deletes the group's lines.

**Tests.** `MigrationScriptsTest.refusesASecondRunOnlyIfThePositionChangedOnTidelog` and `findings/switchover/second_run_rewinds_group.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
