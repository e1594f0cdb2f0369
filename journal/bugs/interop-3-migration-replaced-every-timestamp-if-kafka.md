# interop-3: the migration replaced every timestamp if Kafka's default was LogAppendTime

**Found by** the independent test of clients and connectors. All 200 copied records had the time of the copy.

**Cause.** The guide omitted the timestamp settings from the mirrored topics, but told the operator to copy Kafka's topic defaults first.
A default of `log.message.timestamp.before.max.ms` likewise refused old records.

**Fix.** The guide's first command sets all three `log.message.timestamp.*` defaults so that every timestamp is kept, which also overrides a settings file.
Each topic gets its own and its inherited settings at its switch, and the defaults get Kafka's values after the last one.

**Cost.** None.

**Tests.** `MigrationGuideTest.keepsTheTimestampsAndLaterChangesOfASwitchedTopic` and `findings/interop/migration-restamps-records.py`.
The script runs the guide's commands after it has copied the default, which is the guide's order. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
