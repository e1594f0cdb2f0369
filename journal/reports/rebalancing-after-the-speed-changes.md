# Independent test of the speed changes

The tester was a model. It read the changes from 3dab858a to 391513e6, and ran 6cc51e6c, 5ab52075 and 391513e6 as separate processes, with release 0.4.0 as the control.
The three later changes to the refill and to shedding (4cd6d12c, 0740182b and c4349e35) were neither read nor run.
The machine had up to 57% of steal time, and mostly a load of 100 on 32 cores. Nodes ran with the C1 compiler and their disks in memory. The times therefore show little.
Its scripts are not in the project.

## rebalancing-1: a few seconds of CPU contention fence a working broker, and its clients lose records

- **Promise.** B5 (requests are never silently dropped) and M26 (`SLOW_REQUESTS` only halves a share).
- **Trigger.** Four brokers take 1.5 MB/s each. Seven busy loops run on broker 0's only core for 5 s.
- **Cause.** `DegradationManager.relieveCongestion` evacuates the broker. It still runs and reaches its clients, but closes every connection with requests unread or unanswered, also as a home.
- **Script.** `starved-broker-drops-connections.py`.

| Build | Response | Homed KafkaJS | Default librdkafka | Longest acknowledgement |
|---|---|---|---|---|
| 6cc51e6c, 4 client ids | Evacuation after about 1 s | None | 4 duplicated | 2.1 s |
| 6cc51e6c, 8 client ids | Evacuation after about 1 s | 29 lost with `acks: 0`, 1 duplicated by default | 4 duplicated | 2.7 s |
| Release 0.4.0 | None | None | None | 1.0 s |
| 6cc51e6c, no busy loops | Another broker shed load | None | None | 4.2 s |
| 391513e6, with the fix ca1791c5 | Evacuation at the end of the 5 s | 53 lost with `acks: 0` | None | 3.5 s |
| The same | Shedding | None | None | 2.3 s |

The fix makes the evacuation rarer, but an evacuation still loses these records. librdkafka with `acks=0` also lost records in ordinary moves, so the table omits it.
Two earlier runs on three cores were void: one had a saturated disk, and in the other, another broker was evacuated for `PEER_NETWORK` before the fault.

## rebalancing-2: a second link copied a promotion's fence

- **Promise.** N11 (a promotion makes topics writable).
- **Trigger.** Two clusters link one Kafka topic, and are promoted in turn.
- **Effect.** In 2 of 2 runs, the second promotion succeeded and `status --check` passed, but a record of 100 bytes got `MESSAGE_TOO_LARGE`. Release 0.4.0 accepted it.
- **Cause.** `TopicSynchronizer` copied `max.message.bytes=78`. With the fix df76b41d, the script held in 1 run.
- **Script.** `linking/second-link-copies-fence.py`.

## rebalancing-3: after a promotion, the source drops writes with `acks=0` without an alert

In 3 of 3 runs of the same script, librdkafka reported a delivery, Kafka stored nothing, and `strandedRecords` stayed 0. With release 0.4.0, Kafka kept the record, and the link counted it (N13).

## What held

| Check | Count |
|---|---|
| A partial upgrade from 0.4.0 to 6cc51e6c under the recorder's four client libraries: all controllers, two of three brokers and one reader, then a kill of the old broker. The checker's only violations were 7 high watermarks of -1, all from readers that then ran 0.4.0 (checker-5) | 1 run, 137,478 sends |
| Beside it, 4 MiB/s in records of 32 KiB. librdkafka consumers followed the tail or sought back, and raw clients pipelined, split and reset large Fetch requests, which move to bulk loops. Offsets and bytes were compared | 44,945 records, 1,343 large raw responses |
| That large-record load through a whole upgrade from 0.4.0 to 5ab52075, with a rollback of two controllers, `finish-upgrade`, two object store pauses with kills, starvation of one and of all brokers, and a wrongly declared replica that the recovery needed. No record was lost, misplaced or wrong | 1 run, 112,789 records |
| The same load at 10 MiB/s on 391513e6, with a hot cache of 4 MiB, a paused object store and a broker's kill. librdkafka, and KafkaJS through a home and through a reader, read the whole backlog. The memory gauges then returned to 0 | 1 run, 11,886 records |
| Planned restarts of all three homes: KafkaJS lost and duplicated nothing with `acks: 0`, by default or with idempotence | 1 run, 35,106 sends |

That second upgrade **did not pass the recorder's checker**, although it found no lost record in 376,427 sends. It reported W10 twice, and one KafkaJS transaction that failed while all brokers were down (P10).
It also reported 23 stale high watermarks. The four that it printed came from the reader that then ran 0.4.0; the other 19 were not examined, and the record was deleted. `history verify --read-data` exceeded its 100 s.
After the last two faults, some consumers had not caught up within the 90 s of W10. `status --check` failed three times in between, at least twice for a WAL that awaited its upload or for a degraded broker, and passed at the end.

## Changed tests

No test was deleted, and no seed or fault profile changed. `CongestionReliefTest`, `MoveCountTest`, `SimulatedDay` and `StreamsAfterLossTest` are new in this range, and were changed within it.

| Test | Change | Verdict |
|---|---|---|
| `CongestionReliefTest`, the takeover of a starved broker | Needs a delay of 900 ms, and its bound rose from 1,000 to 1,200 ms. A new case keeps 1,000 ms for the handoffs | **Relaxed timing,** as a cost of the fix of rebalancing-1 |
| `CongestionReliefTest`, many starved brokers | Expects 4 of 12 evacuations instead of 2, with that delay added. A lasting wait leaves 25% of a share instead of 13% | **Relaxed limit.** It follows the fleet's new budget of half its weight, which is weaker than M31's fifth |
| `DegradationTest.keepsTheWalOfABrokerWhoseBusyThreadsDelayItsWrites` | Expects 13% instead of 50% after 8 s | Still exact, and the WAL still stays. It no longer asserts M26's one halving in 10 s |
| The controller's `SimulatedBroker` | Always reports a write delay | No easier. But no existing case now covers a broker of 0.4.0, which reports none |
| `PromotionTest`, the silent producer | Passes, and a new expected failure covers a link without AlterConfigs | Stricter |
| `PromotionTest`, the repeated promotion | Expects a second line | Still exact |
| `MigrationTest`, `SecondSiteTest`, `ConnectionMoveTest` | Further steps and assertions | Stricter |
| `ConnectionStormTest` | Clients wait 6 s before they read in the first round | Stricter: that wait is the bug's trigger |
| `StaleMetadataTest`, `kafkajs_latest_consumer.js` | The wait is an argument, and still 500 ms in the old case | As strict |
| `S3ServerVariantsTest` | A helper matches any version id | As strict |
| `MoveCountTest`, `SimulatedDay` | Another property selects the full size | The same limits and default workload |
| `StreamsAfterLossTest` | Uploads run until an outage, instead of never | Another workload for an expected failure |
| `EntryDetailsTest`, `BrokerMonitorTest`, `MetadataOperationsTest`, `SharePartitionTest`, `ControllerSessionTest`, `CapacityTest`, `AbandonWalTest` | New arguments or visibility | The same assertions |
| `AutoscalerTest`, `BrokerMembershipTest`, `SaturatedFleetTest`, `SynchronizationTest`, `HotCacheReaderTest`, `LinkFailureTest`, `HomeBrokerTest`, `ColdFetchTest`, `SequenceRestartTest`, `BenchmarkTest`, `EndVoteTest` | Only new cases | As strict |
| `FakeSource`, `FakeTarget`, `SimulatedSource`, `SourceLog`, the simulation's `SimulatedBroker` | New methods, a default setting, and faults that are off by default | No easier |

The tools' light consumer is no test, but now ignores its fetch interval while it is behind. Its lag is therefore not comparable with that of earlier runs.

## Untried leads

1. **Tail consumers got nothing for about 60 s after a starved broker's evacuation,** once, on 5ab52075, while writes continued. Broker 2 held the recovered WAL of 172 MB, and did not upload it in that time, beside consumers that replayed it.
   Reads resumed when broker 2 was itself evacuated, and its successor uploaded the WAL in 6 s. The test's own restoration of that broker's CPU affinity was unchecked, so it may have stayed on one core.
   In `tail-after-takeover.py`, a consumer of 60 small partitions, 8 s behind, did not catch up in 35 s beside replays of a backlog after a kill. That was so for 5ab52075 and 391513e6,
   but also for release 0.4.0, which delivered 12 records against 391513e6's 1,622. It is no regression, and needs an idle machine.
2. The balancer and the autoscaler ran only with three or four brokers and no provisioner. A resize, `FleetOutlook`'s predictions and the budget of half the weight were only read.
3. A home's exit with `acks=0` over TLS, or with another response pending: a write after `shutdownOutput` may close the whole socket.
4. Bulk loops with TLS, quotas or a thousand connections.
5. `CongestionDetector.isSlow` stops a refill while a broker's delay exceeds twice the median by 50 ms. A broker in a distant zone may never regain its share.
6. A replica that was rightly declared lost, and returns from a snapshot, now votes in a recovery.
7. A share group's cold read is charged for the topic's present `max.message.bytes`, which is too little after that setting was lowered, as by a promotion.
