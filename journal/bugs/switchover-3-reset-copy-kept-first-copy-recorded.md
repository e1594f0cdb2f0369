# switchover-3: `reset-copy` kept the first copy's recorded ends

**Found by** the independent check of the changed migration guide. A group at the deleted topic's end offset skipped 21 of its 200 unread records.

**Cause.** `copied-ends/TOPIC` still mapped that offset to the first copy's end.
It came with `29f5a360`.

**Fix.** `reset-copy` deletes that file, and the topic's lines in `switched-positions.csv`.

**Cost.** None.

**Tests.** `MigrationScriptsTest.discardsTheRecordedEndsOfTheFirstCopy` and `findings/switchover/recopy_keeps_recorded_end.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
