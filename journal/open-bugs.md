# Open bugs

The README's "Known issues" describes each bug. Ids with a J come from this journal, the documents and the tests of `8f42828f`.
The others come from independent tests, whose reports are in `findings/`. The README's ways to avoid a bug follow from its
control run or its cause, and most were not tested separately.

The scripts are the testers' own, with the same checks. Only the paths of their clients changed, because a script's namespace has no route
for downloads. Those in `findings/limits` and `findings/console` are new. A bug with several scripts runs one of them in CI.

| Bug | State | Expected-to-fail test |
|---|---|---|
| J2 | See [J2.md](J2.md) | `KafkaJsMoveTest.storesRecordsOfIdempotentProducer` |
| J3 | See [J3.md](J3.md) | `KafkaJsMoveTest.storesRecordsAfterRefreshOnConnectionWithoutProduce` |
| adapters-1 | Tried without success: see [adapters-1.md](adapters-1.md) | `StaleMetadataTest.kafkaJsConsumerKeepsItsUncommittedPositionThroughAMove` |
| J15 | See [J15.md](J15.md) | `CommitWithoutFlushTest.commitsWhenEndTxnPrecedesLastRecord` |
| invariants-2, refusals-1 | Fixed from librdkafka 2.0 on: see [invariants-2.md](invariants-2.md) | `SequenceRestartTest.withholdsSuccessAfterAReusedSequenceThatMissedTheOwner` |
| audit-5 | See the proof in [audit-5.md](audit-5.md) | `findings/audit/close_commits_undelivered_records.py` |
| pipelines-1, pipelines-4 | Partly fixed: see [pipelines-1.md](pipelines-1.md) | `SequenceRestartTest.refusesFirstReusedSequenceOfUnknownClientWithoutAKnownOffset` |
| J34 | See [J34.md](J34.md) | `StorageLossTest.aPartitionSurvivesTheLossOfItsBrokerAndVolume` |
| J35 | See [J35.md](J35.md) | `StorageLossTest.aRestoreNeedsOnlyOneMirrorVolume` |
| revocation-2 | See the proof in [revocation-2.md](revocation-2.md) | `findings/revocation/commit_while_command_waits.py` |
| operator-1 | One case remains: see [control-4.md](control-4.md) | `CommandAdmissionTest.keepsRecordsIfTheLastRegisteredBrokerRestartsWithOutdatedDefaults` |
| control-1 | Fixed for one broker per machine: see [control-1.md](control-1.md) | `ClockAgreementTest.countsAHostWithTwoBrokersOnceWithDefaultHostIds` |
| J40 | See [J40.md](J40.md) | `ClockAgreementTest.expiresNothingEarlyAfterALastingStepOfAllClocks` |
| coordinators-3 | See [coordinators-3.md](coordinators-3.md) | `ClockAgreementTest.storesNoEarlyTimeIfASlowHostStartsAlone` |
| J13 | See [J13.md](J13.md) | `MirrorTakeoverTest.olderDisksDoNotLeadAfterASecondDelayedWriteHasReplacedTheClaim` |
| invariants-3, clients-1 | Fixed as reported: see [invariants-3.md](invariants-3.md) and [clients-1.md](clients-1.md) | `SequenceRestartTest.refusesReusedSequenceAfterTheStoredBatchIsDeleted` |
| J14 | See [J14.md](J14.md) | `StalledProducerThreadTest.recognizesWrapperThatReplacesEveryName` |
| recovery-5 | See [recovery-5.md](recovery-5.md) | `StoredClusterTest.aTailOfVersion1ListsTheTransactionsThatAreOpenAtItsStart` |
| bucket-5 | Partly fixed: see [bucket-5.md](bucket-5.md) | `FleetTransitionsTest.aLossyRestoreSkipsTheOffsetsAfterAnAbandonedWalThatNoBackupHas` |
| J12 | See [J12.md](J12.md) | `LostRangeTrackerTest.keepsTheRangeUnreadableAfterAnExplicitSeekToTheBeginning` |
| J32 | See [J32.md](J32.md) | `DelayedRequestTest.ignoresDelayedCommitOfThePreviousTransaction`, `DelayedRequestTest.recognizesRetryInNewEpoch` |
| owners-3 | The refusal is fixed: see [owners-3.md](owners-3.md) | `FirstChecksumTest.storesACoordinatorEpochThatThePreviousReleaseCanReport` |
| J30 | See [J30.md](J30.md) | `DuplicateEvidenceTest.appendsNoRetryAfterTheProducersExpiry` |
| drivers-1 | Partly fixed: see [drivers-1.md](drivers-1.md) | `ReportedReplicasTest.keepsTheRackOfASingleReplicaThroughAMove` |
| interop-4 | The fix was undone: see [interop-4.md](interop-4.md) | `KafkaGoTransactionsTest` |
| interop-5 | Tried without success: see [interop-5.md](interop-5.md) | `findings/interop/kafkajs-reorders-at-refresh.py` |
| interop-6 | No response can help: see [interop-6.md](interop-6.md) | That of adapters-1; its own script needs Go |
| interop-7 | Partly fixed: see [interop-7.md](interop-7.md) | `SequenceRestartTest.acknowledgesRewrittenRetryAfterTheFirstBatchIsDeleted` |
| interop-8 | Tried without success: see [interop-8.md](interop-8.md) | `findings/interop/kafkajs-unacknowledged-sends.py` |
| interop-10, libraries-5 | Tried without success: see [interop-10.md](interop-10.md) and [libraries-5.md](libraries-5.md) | `findings/interop/kafkajs-duplicates-at-new-topics.py` |
| coordinators-15 | See [coordinators-15.md](coordinators-15.md) | `GroupStateTest.keepsTheOrderOfLibrdkafkaCommitsThatReachTheirFormerCoordinator` |
| J31 | See [J31.md](J31.md) | `DuplicateEvidenceTest.returnsOffsetOfRetryBeforeTheLastFiveBatches` |
| J38 | Fixed for batches and for two damaged markers; see the proof in [J38.md](J38.md) | `WalRecoveryFuzzTest.servesNoWrongContentUnderAValidChecksum`, `losesNoWriteWhenTheLastMarkerAndTheLastFrameAreDamaged` |
| control-3 | See [control-3.md](control-3.md) | `findings/control/fast_clock_blocks_retention.py` |
| procedures-2 | Partly fixed, with a proof for its script: see [procedures-2.md](procedures-2.md) | `ClockAgreementTest.ignoresOneWrongClockOfThreeHostsWithMountedBootIdsThatBootedTogether` |
| ledger-2, isolation-2, witness-3 | The skip is fixed: see [ledger-2.md](ledger-2.md) and [witness-3.md](witness-3.md) | `findings/ledger/epoch_zero_commit_skips_records.py` |
| ledger-5 | See the proof in [ledger-5.md](ledger-5.md) | `LibrdkafkaTimeoutTest.abortsAndContinuesAfterALateCommit`, `findings/ledger/silent_coordinator_fences_producer.py` |
| coordinators-10, inheritance-3, witness-4 | Partly fixed: see [coordinators-10.md](coordinators-10.md) and [witness-4.md](witness-4.md) | `CorrectedShardTest.hidesAnOffsetWithoutTopicIdAtTheInitialFeatureLevel`, `JobTimeCheckTest.learnsOfAnOutageOfTwoHoursAfterEveryNodeHasRestarted` |
| J55 | Partly fixed: see [J55.md](J55.md) | `ErasureTest.meetsTheDeadlineWithABacklogBeyondTheRateOfTheStore`, `KeyCompactionTest.removesASupersededRecordWithinALagOfOneFlushInterval` |
| J44 | A deleted user is fixed. The rest breaks no promise: see [J44.md](J44.md) | None |
| J43 | Breaks no promise if the network plugin enforces policies: see [J43.md](J43.md) | None: enforcement needs a Kubernetes cluster |
| J54 | The append time is fixed. [J54.md](J54.md) assesses the other differences | None: `DifferentialTest` lists them in `KnownDifferences` |
| guards-3 | See [guards-3.md](guards-3.md) | `CommandAdmissionTest.sendsStoredTopicsThatExceedAnRpcMessageWithoutPadding` |
| J18 | Partly fixed: see [J18.md](J18.md) | `StateCapacityTest.keepsRunningWithoutDirectMemoryForASegmentOfItsOwnWal` |
| tools-4 | Partly fixed: see the proof in [tools-4.md](tools-4.md) | `MirrorTakeoverTest.aCopyDoesNotServeWhileTheOnlyLiveControllerIsPaused` |
| guards-7 | Fixed as reported. For the rest, see the proof in [guards-7.md](guards-7.md) | `CoordinatorStateSamplerTest.reportsGroupsThatExceedTheHeapOfASmallerBrokerAboveItsCapacity` |
| fleet-12 | Fixed as reported. The rest was tried without success: see [fleet-12.md](fleet-12.md) | `StateCapacityTest.servesAllCoordinatorsOnAFullSurvivorDuringAnOutageOfTheStore` |
| capacity-2, survivors-2 | Fixed as reported. The rest was tried without success: see [capacity-2.md](capacity-2.md) | `StateCapacityTest.servesTheCoordinatorsAfterAnEarlierTakeoverHasFilledTheStateRing` |
| capacity-4 | Fixed as reported. The rest was tried without success: see [capacity-4.md](capacity-4.md) | `StateCapacityTest.recoversItsOwnWalAfterMembersHaveJoinedBesideANearlyFullStateRing` |
| capacity-5 | Partly fixed: see [capacity-5.md](capacity-5.md) | `StateCapacityTest.reloadsAWalAfterTwoOthersHaveStalledDuringTheirReloads` |
| listener-2 | See [listener-2.md](listener-2.md) | `BrokerDepartureTest.listsTransactionsForTheFirstTimeAfterABrokerHasJoined` |
| evidence-1 | Partly fixed: see [evidence-1.md](evidence-1.md) | `MirrorTakeoverTest.aRestoreRefusesFormerVolumesThatAreNewerThanTheBackup` |
| J17 | Partly fixed: see [J17.md](J17.md) | `KeyCompactionTest.endsNoFurtherBrokerAfterThreeCrashes` |
| J25 | Partly fixed: see [J25.md](J25.md) | `PartialNetworkFaultTest.keepsABrokerEmptyThroughALongCutOfAMinority` |
| J24 | Partly fixed: see [J24.md](J24.md) | `PartialNetworkFaultTest.endsAFailedTrialWithinFiveSeconds` |
| membership-1, adapters-4 | Tried without success: see [membership-1.md](membership-1.md) and [adapters-4.md](adapters-4.md) | `GroupCoordinatorTest.listsAllGroupsOrFailsIfTheClientDoesNotKnowTheTargetOfAMove` |
| services-2 | See the proof in [services-2.md](services-2.md) | `VolumeProvisioningTest.servesWithAReturnedServiceAfterTheOnlyServiceOfTheMirrorFails` |
| detection-2, detection-4 | See [detection-2.md](detection-2.md) and [detection-4.md](detection-4.md) | `PartialNetworkFaultTest.keepsABrokerWhoseClientBehindNatHasFailed` |
| detection-5 | Partly fixed: see [detection-5.md](detection-5.md) | `PartialNetworkFaultTest.evacuatesEachBrokerWithRoundTripsOfOneSecondAlthoughAnIdleHostAnswers` |
| J36 | See the proof in [J36.md](J36.md) | `findings/limits/restart_beside_dead_controller.py` |
| core-7 | Reduced: see [core-7.md](core-7.md) | `LeaderlessHandoffTest.servesEveryPartitionWithoutALeader` |
| J51 | See the proof in [J51.md](J51.md) | `findings/limits/full_wal_blocks_producer.py`, `ProducerBudgetTest.admitsAnyNumberOfRecentProducers` |
| rotation-2, digests-1, digests-2, digests-3 | Tried without success: see [rotation-2.md](rotation-2.md) and [digests-1.md](digests-1.md) | `findings/rotation/run-lists-stop-sole-survivor` |
| digests-4, digests-5 | Not tried: see [digests-4.md](digests-4.md) and [digests-5.md](digests-5.md) | `findings/digests/second_controller_remains.py`, `findings/digests/describe_grown_quorum.py` |
| fleet-11 | Partly fixed: see [fleet-11.md](fleet-11.md) | `AttachmentLimitTest.continuesTakeoversBeyondTheAttachmentLimitOfAllHosts` |
| record-2 | See [record-2.md](record-2.md) | `BrokerDepartureTest.keepsAJavaProducerWhoseOnlyBootstrapBrokerFreezes` |
| J5, closing-1 | Fixed as reported: see [J5.md](J5.md) and [closing-1.md](closing-1.md) | `BrokerDepartureTest.releasesLibrdkafkaFromAKilledBrokerWithBothCoordinators`, which has always passed |
| clients-6 | The fix was undone: see [departures-1.md](departures-1.md) | `BrokerDepartureTest.releasesJavaAdminClientFromItsCachedLeader` |
| frameworks-5 | Partly fixed: see [frameworks-5.md](frameworks-5.md) | `findings/frameworks/abort-during-move.py` |
| J4 | See the proof in [J4.md](J4.md) | `BrokerDepartureTest.releasesJavaAdminClientFromAnUnansweredHandshake` |
| J6 | See the proof in [J6.md](J6.md), for a cause that the long runs have not confirmed | `LibrdkafkaCommitRetryTest` |
| clients-8 | Moves are fixed; see [clients-8.md](clients-8.md) | `BrokerDepartureTest.commitsOffsetsOfKafkaPythonAfterItsCoordinatorIsKilled` |
| J9 | Partly fixed: see [J9.md](J9.md) | `findings/limits/power_loss_stalls_producer.py`, for librdkafka only |
| comparison-3, comparison-4 | Fixed as reported: see [comparison-4.md](comparison-4.md) | `DuplicateTimestampTest.answersAnUnknownClientsRetryAfterAMoveDuringAnOutage` |
| storage-6 | The loss is fixed; see [storage-6.md](storage-6.md) | `SequenceWrapTest` |
| J19 | See [J19.md](J19.md) | `StalledProducerThreadTest.keepsTheProducerUsableAfterABatchWasOvertaken` |
| J20 | Tried without success: see [J20.md](J20.md) | `findings/limits/timeout_after_purge_is_fatal.py` |
| J10 | Partly fixed: see [J10.md](J10.md) | `StaleMetadataTest.platformaticProducerFollowsTheMoveOfOnePartition`, for the producer only |
| adapters-8 | Tried without success: see [adapters-8.md](adapters-8.md) | `RetryTrackerTest.acceptsNewBatchesAgainIfTheClientSendsThemBetweenItsRetries`, with a model of the client |
| adapters-5 | `end_offsets()` is fixed: see [adapters-5.md](adapters-5.md) | `BrokerDepartureTest.reconnectsTheKafkaPythonAdminClientToARestartedBroker` |
| outages-4, followup-7 | Fixed for later Java clients; see the proofs in [outages-4.md](outages-4.md) and [followup-7.md](followup-7.md) | `findings/outages/clients_repeat_transaction.py` |
| lastrun-1 | Not tried: see [lastrun-1.md](lastrun-1.md) | `findings/lastrun/outage_fences_static_member.py` |
| acceptance-3 | See the proof in [acceptance-3.md](acceptance-3.md) | `findings/acceptance/close_hangs_after_outage.py` |
| positions-2 | See the proof in [positions-2.md](positions-2.md) | `findings/positions/assignment_stalls_after_kill.py` |
| followup-3, assignors-4 | Fixed as reported. For static members the fix was undone: see [followup-3.md](followup-3.md) | `ClassicProtocolsTest.admitsAMemberWithTheSecondProtocolOfALoadedStaticMember` |
| levels-1 | Fixed as reported: see [levels-1.md](levels-1.md) | `GroupCoordinatorTest.expiresASilentMemberAtTheInitialFeatureLevel` |
| acceptance-5 | Partly fixed: see [acceptance-5.md](acceptance-5.md) | `findings/acceptance/admin_crashes_after_move.py --partitions` |
| drivers-3 | Tried without success: see [drivers-3.md](drivers-3.md) | `findings/drivers/lookups-after-move.py` |
| epochs-2 | Not tried: see [epochs-2.md](epochs-2.md) | `findings/epochs/resumed_abort_returns_early.py` |
| epochs-3 | Not tried: see [epochs-3.md](epochs-3.md) | None in CI, which lacks that release |
| successors-3 | Not tried: see [successors-3.md](successors-3.md) | None in CI, which lacks these releases |
| J28 | The fix was undone: see [rejoin-1.md](rejoin-1.md) | `StaleMetadataTest.kafkaJsConsumerFindsItsNewCoordinatorWithoutARestart` |
| J11 | Partly fixed: see [J11.md](J11.md) | `DefaultGoProducerTest.acknowledgesARetryOfKafkaGoFiveSecondsAfterAMove`, with a model of the client |
| J33 | See the proof in [J33.md](J33.md) | `DefaultGoProducerTest.acknowledgesFranzGoInARecreatedTopic`, with a model of the client |
| J7, J8, J21, J22, J26, J47, J48, J49 | Tried; each has a file in this directory | None: speed figures, or not reproduced. The README names their commands |
| J39, J50 | Not reproduced: see [J39.md](J39.md) and [J50.md](J50.md) | The same |
| J45, J46 | Speed figures, for which no work was done | The same |

## Gaps in the tests

These are defects of the tests and their reports, so no test of the product shows them.

| Id | Gap |
|---|---|
| J59 | CI only reports `SLOW_REQUEST_UNDER_LOAD` and `LATE_FENCING`, which a slow host can cause. Dense offsets are not checked in transactional partitions that are compacted or re-created |
| J60 | See [what is not tested](../docs/verification.md#not-tested) |
