# switchover-2: `check-copy` refused the exact copy of a `LogAppendTime` topic

**Found by** the independent check of the changed migration guide. With records of 400 bytes, each run reported differing first records.

**Cause.** The lines were cut to 300 bytes with the timestamp's label, which is 3 bytes longer for `LogAppendTime`.
It came with `29f5a360`.

**Fix.** They are cut to 250 bytes after the label is removed.

**Cost.** The comparison covers 30 bytes less of each record.

**Tests.** `MigrationScriptsTest.approvesTheCopyOfALogAppendTimeTopic` and `findings/switchover/append_time_blocks_switch.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
