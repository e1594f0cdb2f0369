# adapters-2: a migrated streams group still processed its input twice

**Found by** the independent test of adapters, which followed the guide in its order. The fix of [frameworks-1](frameworks-1-migration-guide-made-streams-group-process.md) was incomplete.

**Cause.** MirrorMaker lists groups every 10 minutes, so it had no position for a group that had just become classic. `add-missing-offsets` took every
missing position for one that precedes the first copied record, and set it to 0. Any new group, and any with a comma in its name, had the same result.

**Fix.** The script sets a missing position only if that is 0 or below the log start on Kafka, or if nothing was copied. Otherwise it fails.
The guide also lists groups every 10 s.

**Cost.** A group whose position is among aborted records before the first copied one must first read on. One with a comma needs a manual reset.

**Tests.** `MigrationGuideTest.setsThePositionsOfRewoundAndLateGroupsOrFails`, and `findings/adapters/migration-late-protocol-switch.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
