# lifecycle-3: after a rollback, the consumer lag disappeared

**Found by** the independent test of restores and rollbacks. A broker returned to `8f42828f` while a coordinator had a silent member. `/metrics/lag` then had no group at all.

**Cause.** The fix of [J27](J27-each-move-coordinator-restarted-failed-member.md) wrote its record of type 10,000 at feature level 0. The previous release's coordinator skips that type, but its
`BrokerInspection` throws, which fails the broker's whole answer. Only this release writes the record's tombstone.

**Fix.** `LoadedTimers` stores timers only from feature level 1. A rollback therefore leaves no stale timer for the next upgrade either.

A new cluster was at level 0 until `finish-upgrade`, which its operator has no reason to run, so it would have lost the fix of J27. It now starts at the level of its release,
through the log action `CreateCluster`. That action replaces `AssignClusterId`, whose stored entries keep their effect.

**Rejected.** A record that the previous release decodes. Kafka's coordinator creates a group for each of its record types that has a value, so the previous release would list a group that no client created.

**Cost.** An upgraded cluster gets the fix of J27 at the first load after `finish-upgrade`, and behaves like `8f42828f` until then.
A cluster that this release has created admits no broker or controller of `8f42828f`. Tests with both releases must start from level 0.

**Tests.** `GroupCoordinatorTest.storesOnlyKafkasRecordTypesAtTheInitialFeatureLevel`, `ControllerNodeTest.aNewClusterHasTheSupportedFeatureLevelAndRefusesAHigherOne`
and `findings/lifecycle/rollback_breaks_lag.py`. `GroupCoordinatorTest.expiresOnlyASilentMemberWhileItsCoordinatorKeepsMoving` covers J27 in a new cluster.
