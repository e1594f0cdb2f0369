# switchover-4: a group skipped a record that arrived while `check-copy` finished

**Found by** the independent check of the changed migration guide. The record was copied and every step succeeded, but the group never received it.

**Cause.** Tidelog's end was read after the check of Kafka, so the recorded end could follow a record that Kafka's recorded end preceded.
It came with `29f5a360`.

**Fix.** `check-copy` reads Kafka's ends again after Tidelog's. If they changed, it fails and records nothing.

**Cost.** One more query of the end offsets.

**Tests.** `MigrationScriptsTest.recordsNoEndIfARecordArrivesDuringTheCheck` and `findings/switchover/late_record_raises_end.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
