# interop-2: MirrorMaker reverted a switched group's rewind

**Found by** the independent test of clients and connectors. After `--reset-offsets --to-earliest` on Tidelog, a group received 10 of 1,010 records.

**Cause.** The migration guide never removed a switched group from MirrorMaker, which raises an empty group to its last checkpoint every 5 s.

**Fix.** `exclude-from-mirror`, as for [interop-1](interop-1-mirrormaker-reverted-switched-topic-retention.md). It excludes the groups as well as the topic, because MirrorMaker reloads a group's earlier checkpoints at its start.

**Cost.** All topics of a group are switched together.

**Tests.** `MigrationGuideTest.keepsTheTimestampsAndLaterChangesOfASwitchedTopic` and `findings/interop/mirror-reverts-rewind.py`,
whose switch includes the new step. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
