# interop-1: MirrorMaker reverted a switched topic's retention

**Found by** the independent test of clients and connectors. After the switch, `retention.ms` was raised on Tidelog from 7 to 30 days.
MirrorMaker restored 7 days, and 1,000 acknowledged records were deleted.

**Cause.** The migration guide never removed a switched topic from MirrorMaker, which copies the settings at its start and every 10 minutes.

**Fix.** Before the applications start on Tidelog, MirrorMaker is stopped, and `exclude-from-mirror` adds the topic and its groups to the exclusions.
The script also deletes MirrorMaker's stored configuration, which a restarted process would run until it has stored the new one. The switch
therefore need not wait for that restart. After the last topic, MirrorMaker stays stopped.

**Cost.** The copy of the remaining topics pauses for one restart of MirrorMaker at each switch.

**Tests.** `MigrationGuideTest.keepsTheTimestampsAndLaterChangesOfASwitchedTopic` and `findings/interop/mirror-reverts-retention.py`,
whose switch includes the new step. Its checks are unchanged.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
