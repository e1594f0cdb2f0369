# Independent check of the tests that changed for 0.4.0

The check covers every modified or deleted test, fault-test class, model, guard check and script from 0.3.0 (`3b8ad6b3`) to `d9ab6701`.
It was done by reading, except where a run is named. New tests were checked only as replacements of old ones.

## A regression that an edit hides

`ClockAgreementTest` now creates the first topic under correct clocks, and makes one clock wrong afterwards. In 0.3.0, that clock was wrong
from the start. Moving `createTopic()` after the assignment to `skewsMs` restores that order. With that change in the seeded test and
four directed tests, 13 of the class's 257 cases fail on `9d1059ba`, each with one wrong host clock:

| Test | Cases | Result |
|---|---|---|
| `containsTheTrueTimeThroughFaultsWithDefaultHostIds` | 3 of 100 seeds | The expiry time is a day ahead, so data would expire early |
| The same | 3 more | Timestamps are a day early |
| `containsTheTrueTimeThroughDelaysElectionsAndRestarts` | 2 of 100 seeds | Timestamps are a day early |
| `doesNotTrustTheLastOfSeveralHosts` | 1 | Timestamps are 8 days early |
| `ignoresOneWrongClockAmongThreeOrMore`, `countsTheClocksOfFollowersAndEachHostOnce` | 3 | Expiry is 8 days late |
| `recoversOnceOneOfTwoClocksIsCorrectedWithDefaultHostIds` | 1 | Expiry stays 8 days late after the clock is corrected |

The first row contradicts `docs/reference/guarantees.md` of that commit: "While one host's clock is right, no record or position can expire early."
The former order was not restored, because it fails. The cause was not investigated, and no real cluster was run.

## Restored

`BadInputTest`, `RequestMemoryTest` and `TenantIsolationTest` had been switched to `kafka.listener.routing.map=DEFAULT:owner`.
They pass with the default routing (one run), and again equal those of 0.3.0.

`ColdReadBudgetTest` had the same switch, because a home started cold reads for a throttled consumer (1,097 charged bytes instead of 0).
The home now marks such a Fetch for the owner, and the test passes with the default routing.

## Weaker, and not restored

| Test | Change | What is no longer checked |
|---|---|---|
| All tests with `KafkaConnection` | Test clusters list its client id in `kafka.routing.owner.client.ids`. The broker's own exemption of that id was removed after this check | Most raw protocol and limit tests skip the path that an unknown client takes by default |
| `FaultRunnerTest` | The default of `fault-test` is three volume services | CI has no fault test of a WAL with one replica, which Ceph, EBS, devices and a single service use |
| `StaleMetadataTest` (J28), `BrokerDepartureTest` (clients-8) | `autoscale.min.brokers=2` keeps the killed broker from being a home | Both bugs count as fixed, but remain if the home exits. With the defaults, each of three brokers is a home |
| `GroupCoordinatorTest` (membership-1) | The expected failure is deleted, and the script no longer requires a move | Listings are still incomplete after a coordinator's reassignment |
| `StalledProducerThreadTest` (J14) | The replacement stalls no thread | The race of a renamed librdkafka on an `owner` listener, or before `finish-upgrade` |
| `SequenceRestartTest` | Expects the fatal `INVALID_TXN_STATE` for an abort after a commit | Needed for promises-1, but librdkafka no longer survives that abort |
| `DelayedKeyCompactionTest`, `JobTimeCheckTest` | Wait 135 s instead of 100 s, and 7 s instead of 6 s | Tombstones stay 35 s longer by design. The minimum retention is unchanged |
| `ProducerBudgetTest` | 109 producers instead of 110 | An evicted producer keeps 8 bytes by design |
| `ResizeScenario` | Its balance omits internal partitions | Its time to balance is not comparable with that of 0.3.0 |
| The simulation | `VOLUME_WRITE` exceptions spare commit streams and recoverers' copies | An exception on those new paths. New draws also change every seed's run |

## As strict, or stricter

| Tests | Change |
|---|---|
| `MirrorTest`, `MirrorTakeoverTest`, `VolumeProvisioningTest`, `QuorumRepairTest`, `QuorumRestoreTest`, `FleetTransitionsTest` | Three mirror volumes and 2^32 skipped offsets. The original case of evidence-1 stays an expected failure |
| `StorageLossTest` | J34 and J35 pass with three volumes. Their cases with one WAL replica or two mirror volumes remain as limits, without an expected failure |
| `StoredClusterTest` | Allows an end beyond a damaged frame, but requires a report of corruption from each WAL's holder. recovery-5 is tested through `AbandonWal` |
| `RevokedAccessTest`, which replaces `DeletedUserTest` and `UserIdsTest` | A changed password closes connections too |
| `VolumeServiceNodeTest` | A damaged volume is quarantined and does not prevent the start. Four kinds of damage instead of one |
| `DuplicateTimestampTest`, `TransactionShardTest`, `ExpiryProbes`, `BalancerTest` | Exact append times, no evicted id, and an exact partition count |
| `OffsetFetchErrorTest`, `RetryHistoryTest`, `ClientProfileTest` | Moved assertions |
| `FetchProtocolTest`, `InspectWalTest`, `TailReadTest`, `HandoffFailureTest`, `KnownDifferences` | The first leader epoch is 1 |
| `BootIdTest`, and the cases for boot ids, librdkafka's version, owners-3 and levels-1 | Deleted with their code, or with the support of a running 0.2.0 |
| `CompactedAbortMarkerTest`, `StateCapacityTest` | A shorter deletion delay and added waits for readiness, with the same assertions |
| Models and `check-guards` | Every former bound and guard remains. `mirror.pml` lets a former leader apply an entry that a restore has found, and still requires one sequence |

The other changes adapt constructors or add cases.

## Reproduction scripts

They ran on `f332fc11`, on a loaded machine, and none showed its bug. All 10 scripts of the bugs found in 0.3.0 held in each of two runs.
Of the 43 scripts for earlier losses, 38 held in one run, against 40 on 0.3.0. Five were inconclusive:

| Script | Reason | Covering test |
|---|---|---|
| operator-13, operator-14 | Newly inconclusive. After the loss of one mirror volume, the restore now loses nothing | `QuorumRestoreTest.aRepeatedLossyRestoreReportsTheLossAndKeepsATransactionWithoutItsMarker` destroys two, and passed in one run |
| admin-2 | Also inconclusive on 0.3.0. The broker refuses the changes | `StaleAdminRequestTest` (not run) |
| record-7 | Also inconclusive on 0.3.0. kcat fails at the former owner | `IsolatedBrokerTest`, `FenceCheckTest` (not run) |
| storage-6 | Also inconclusive on 0.3.0. A send fails | `DuplicateEvidenceTest`, and the expected failure `SequenceWrapTest` (not run) |

operator-21 held, but its restore may now be lossless too, which was not checked. `ErasureBackupTest` covers that bug.

## Promises that the documents state more weakly

| Promise of 0.3.0 | Now |
|---|---|
| C15: later upgrades roll, and can be rolled back | Only from 0.3.0. From 0.2.0, a full stop without rollback, or two upgrades |
| H7, H9, G3, P5: expiry and erasure by their deadlines | Late after a stop of all nodes or the restore of an old backup; beyond an hour, until `confirm-time` |
| H11: one wrong clock among two or more hosts expires nothing early | A clock that is wrong from the cluster's creation delays expiry, and `confirm-time` can expire data that slow clocks stamped. See also the regression above |
| P7, P8: idle producers and transactional ids are evicted for new ones | Ids are never evicted, and evicted producers keep 8 bytes. New ones can be refused until an expiry (7 days, 1 day), not for 15 minutes. The limit on ids is higher |
| P10: aborts work across takeovers | librdkafka gets a fatal error if it aborts, after a commit, a transaction of which the coordinator has no partition |
| P3: a reused sequence with other records is refused | Judged by a 32-bit hash. Not detected for batches of 0.3.0, or recent ones after a takeover before `finish-upgrade` |
| K5: the listed clients work through moves | The workarounds for kafka-python 2 are gone, and homes start only with `finish-upgrade` |
| K1, K4: responses equal Kafka's | The first leader epoch is 1. A home is reported as every leader, grants no fetch session, applies `min.bytes` for each owner, and adds producer ids to batches |
| C4: a controller can be replaced at a new address | A lone controller, or a majority at once, needs `open-gate --confirm` |
| C8: a decision needs either mirror volume | It needs two of three. One service's restart and another's failure pause decisions for about 10 s, and then need the bucket |
| C10: a restore keeps all state | SCRAM users need the former `cluster.secret` |
| W15: a partition continues after `abandon-wal` | With four lost ranges it needs a stored backup. A partition of `__consumer_offsets` waits for its objects |
| L6: bounds on request and response memory | Forwarding adds half of each budget |
| M21, M22: the balancer evens out partitions | Internal partitions are not counted, and coordinators stay on the lowest ids |
| M24: the desired broker count follows six ratios | It also covers the highest id that is the home of a connected client |
| S6: a new password applies at the next authentication | Safer, but clients can no longer change to it one at a time under one mechanism |
| K15: agreed settings files set the topic defaults | Safer, but never to a value that removes more records |
| O16, O19: the chart's defaults | It needs `object.bucket` unless it runs the stand-ins, and an admin password in the Secret unless authentication is turned off |
