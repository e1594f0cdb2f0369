# levels-1: J27 returned in a cluster that was upgraded from 0.1.0

**State:** fixed.
**Test:** `UpgradeTest.opensWhatAReleaseStored`

The remaining case needed feature level 0, and a leader now activates level 1 by itself. The rest of this file describes release 0.3.0.

**Found by** the independent check of the fixes of [lifecycle-3](lifecycle-3-after-rollback-consumer-lag-disappeared.md) and [lifecycle-4](lifecycle-4-controller-previous-release-ran-led-after.md). The fix of lifecycle-3 caused it.
A new member had no partition after 60 s while its coordinator kept moving.

**Cause.** Members' timers are stored only from level 1, and the upgrade from 0.1.0 left the cluster at level 0.

**Fix.** A controller leader that finds applied commands without a generation, which only 0.1.0 stored, activates its level before it starts the first generation.
That upgrade stops every node and has no rollback, so the level has nothing to protect.

**Cost.** Such a cluster admits no broker or controller of `8f42828f`, as a new one does not.

**What remains.** A cluster that has run `8f42828f` has that release's J27 until `finish-upgrade`. No separate record of the timers keeps the rollback:

| Record | Effect in `8f42828f` |
|---|---|
| An unknown type or version | `BrokerInspection` throws, which is lifecycle-3 |
| Any of Kafka's types, with a value | Its replay creates the group of its key, which clients then list |

The timers could be appended to a record of each member's group. That was not tried: the shard would rewrite such records once a second,
and a classic group's only record can have 44 MB.

**Tests.** `UpgradeTest.opensWhatAReleaseStored` checks the level after the upgrade from each release. `findings/levels/first_upgrade_stays_at_level_0.py` is the reported case.
`GroupCoordinatorTest.expiresASilentMemberAtTheInitialFeatureLevel` shows what remains, and is expected to fail.
