# Review of the tests that changed for 0.5.0

This model-made review read every change to an existing test, fixture, simulation workload, fault-test profile and model between `4bddac08` and `da47cf68`, and the changes of the manual.
The reviewer wrote none of them, and ran nothing. Pure additions, imports and adaptations to new signatures are omitted.

Two tests were weakened without a good reason; they come first. No seed list, fault weight or time limit of an existing profile changed.

| Test | Change | Verdict |
|---|---|---|
| `ReadBackoffTest.catchesUpWithAPartitionThatGrows…` | The test reports the partition's growth itself, because fetch sessions now measure it | **Weakened.** The deadline is the same, but no test checks that measurement (`EntryDetails.measureGrowthBytes`) or its wiring |
| `UpgradeTest.verifyUpgrade` | Runs `quorum open-gate --confirm` whenever the controllers report other addresses | **Weakened.** That is right for a level 2 fixture on other ports, but it also applies to upgrades on the same ports and to older fixtures, where that state failed the test |
| `UpgradeTest`, otherwise | Rolls from 0.4.0 instead of 0.3.0, with three replicas, an overflow WAL and a link | Stricter for the supported path. The manual no longer offers a rolling upgrade from 0.3.0 |
| `DataPathLimitsTest.holdsNoCopyOfLargeBatches…` | The charge may be 100 MiB instead of 1 MiB. A new assertion bounds the growth of direct memory to 256 MiB | Looser, with a good reason: uncharged hot batches were saturation-1. The workload is the same, and 200 copies still fail |
| `ColdReadBudgetTest.limitsTheColdRecordsOfOnePartition` | Expects the request's 3 MiB instead of a cap of 2 MiB | The cap caused reading-6. Both bounds are as tight |
| `BrokerMemoryTest` | Expects a hot cache of 143 MiB instead of 256 at 1.5 GiB, in whole MiB | Follows the fix of saturation-2. New cases check the sum of all budgets |
| `FailureInjector`, `StateCapacityTest` | A failed allocation of a segment must not halt the broker. J18's expected failure is a new case | Stricter |
| `FetchForwarderTest`, three replaced cases | No response is kept between requests, and each ends the wait at idle owners | The old cases asserted homes-6, leads-7 and routing-1. As strict |
| `FetchForwarderTest.hidesOnlyTheFirstSeconds…` | The other partitions wait for the first 8 s of an outage | The old case asserted a stale high watermark. The lost availability is a recorded cost |
| `ReaderTest.asksForNoPartitionWhileAConsumerLags…` | Expects the current high watermark instead of no poll | The old case asserted the cause of checker-5. The further polls are a recorded cost |
| `StaleAdminRequestTest.readsNoHighWatermarkLate…` | The view has the start offset that the fake owner reports | The fixture was inconsistent. Same assertion |
| `OffsetArchiveTest.keepsACommitThatPrecedesTheMoveBack` | The commit may get one retriable error | That refusal is the fix of engine-2. Same final offset, with new cases |
| `DeletionTransitionsTest.theCommandsOfOneCall…`, `anUndoRestoresCompaction…` | Expect separate deletions, and no compaction after an undo | They asserted undo-3 and undo-7. As strict |
| `DeletionTransitionsTest.aRenamedTopicGivesUpItsId` and two refusals of names; `UndeleteTest` | Removed, or restore under the topic's own name | `undelete --as` lost records, and was removed before any release. Records and positions are still checked |
| `DeletingOperator` | Draws no name | The same removed option. It shifts the random sequence of the seeds that undo a deletion, as the bug's page says |
| `LinkFailureTest.aRelayedWriteIsAcknowledgedOnly…` | A backlog refuses the write | The old case asserted unlisted-1. Stricter, with the same rate check |
| `SynchronizationTest.aclsOfOtherTopics…` | Expects narrowed wildcards and revocations | The old case asserted unlisted-11. Stricter |
| `SynchronizationTest.manyTopicsTakeFewCommands…` | 14 commands instead of 13 | One more for each link, not for each topic. Still exact |
| `PositionsTest.aConsumerMayMoveAfterThePromotion…` | Expects 30 s of refusals | The old case asserted linking-7. Stricter |
| `PromotionTest.thePromotionIncludesARelayedWrite…` | The fake reports the relayed range | The promotion now needs it. Same assertion |
| `SourceOptionsTest` | Checks what the default pattern matches, instead of its text | The default changed. As strict |
| `ConsolePageTest.showsALinksLag`, `ProblemFinderTest` | An unknown count is "unknown" or NaN instead of 0 | The old cases had an unknown value as 0 |
| `TakeoverTest.abandonsUnreachableWalsOfCoordinators…` | Refused once the first command has given up | The old case asserted leads-5. Stricter |
| `VolumeServiceReplacementTest` | A more specific refusal of an alias, and remote commands | Stricter |
| `FileVolumeStorageTest`, two cases | A volume has a third, spare file, which one case deletes before it injects its fault | Follows the new layout. Same fault and checks |
| `CommandAuditorTest` | The audit log's feature level is 3 | Follows the level |
| `AbandonWalTest`, `BatchValidatorFuzzTest` | Further assertions | Stricter |
| `StaleViewGuardTest`, `RoutedRequestTest`, `SharePartitionTest`, `ColdReadAccountTest`, `ForwardedTrafficTest` | Helpers call new methods | Same assertions |
| `FakeSource`, `FakeTarget`, `FakePeers`, `FakeVolumeService`, `SimulatedSource`, `SourceLog`, `SimulatedBroker`, `ReferenceKafka` | New faults, off by default, and new interface methods | Not easier |
| Fault test, `model/check` | A new profile and a new model, both `forwarding` | The existing profiles keep their roles, weights, 15% of loss and 200 ms of delay, and the models their bounds |
| Manual: homes, readers and cold reads | A silent owner delays a consumer's other partitions. A slow client waits for its cold reads. One connection may exceed the forwarding budget by two responses | Weaker, as costs of fixes and not in place of them |
| Manual: the minimum rate of cold reads | It rises even while producers are delayed | A recorded cost of saturation-4. The producers' p99 of 20 ms during a catch-up is unverified |
| Manual: links, full disks, and Streams across a lost range | New refusals and waits. A restoration crosses the range without an error | Each accompanies a fix |
| Manual: KafkaJS and a silent home | It waits for up to 5 minutes, where the manual said 30 s | Weaker, and no fix. newcomer-3 stays open, with an argument that no response helps, but without a test or a run on Kafka |
| Manual: storing the same SCRAM password again | Counts as a change | A clarification: the broker sees only a new salt and hash |

## Afterwards

`UpgradeTest` confirms new addresses only for a fixture of level 2. `EntryDetailsTest` checks the measurement of a partition's growth; its wiring still has no test in CI.
