# handbook-4: a setting that changed shortly before the switch was never copied

**Found by** the independent test of the operator's procedures. A topic kept 7 days of retention on Tidelog, and had 30 on Kafka.

**Cause.** MirrorMaker copied the settings every 10 minutes, and no step compared them.

**Fix.** `check-copy` compares the effective values of `cleanup.policy`, `retention.*`, `delete.retention.ms`, both compaction lags and `max.message.bytes`.
That also covers a differing broker default, and an update that Tidelog refused. MirrorMaker copies all settings every 30 s.

**Cost.** Two more queries in `check-copy`, and 20 times as many updates of the settings during a migration.

**Tests.** `MigrationGuideTest.comparesTheClustersInsteadOfTrustingMirrorMaker` and `findings/handbook/late_setting_is_not_copied.py`.

The [link](../decisions/link-control.md) has since replaced the MirrorMaker procedure. Its scripts and these tests are deleted; `MigrationTest` runs the new steps.
