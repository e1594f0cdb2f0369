# Review of the tests after the overload fixes

The reviewer was a model that wrote none of the changes. It read every change of a test, fault workload, checker and model from 97e0a498 to ba0eb8e0, and ran 4f3d9897.
The machine had a load of over 100 on 32 cores. Its scripts are not in the project.

## The bug scripts of the group `forwarding`

In one run, 21 of 22 scripts held, and none was inconclusive. `kafkajs-lost-home.py` exited with 1: KafkaJS had no acknowledgement after 130 s, although the takeover took 4 s.
That is [newcomer-3](../bugs/newcomer-3-kafkajs-waits-for-silent-home.md), an open client defect. The run took 15 minutes, so there was no time for two more.
A second one was ended after the whole machine had stalled for four minutes. One pass proves little for checker-2, which depends on timing.

## Are the earlier relaxations undone?

[The test of the speed changes](rebalancing-after-the-speed-changes.md) listed them.

| Subject | Verdict |
|---|---|
| M21 | Restored. The counts follow the present fleet, and two cases check 8% during a resize |
| M31 | Restored. The limit has the formula of 0.4.0, and `CongestionReliefTest` checks the fifth every second |
| M26 | **Partly restored.** `SLOW_REQUESTS` never evacuates. But a share still falls to 25% at once, or halves every 1.5 s, instead of every 10 s. 0400344e also raises the 2 s to 16 s under a light load. The manual has both |
| The bound of 1,200 ms for a starved broker | 1,000 ms again, now for the handoffs, and without a fence |
| A lasting wait leaves 25% instead of 13% | Unchanged |
| `DegradationTest`, 13% instead of 50% | 50% only for a broker of 0.4.0, which is now covered again. A current broker still has 13% |

## Tests that are less strict

| Test | Change |
|---|---|
| `SaturatedFleetTest.relievesEveryCongestedBrokerWhileHalfOfTheMachinesAreSlow` | It passed, and is now an expected failure (machines-7): 280 s against a limit of 3 s. This is the cost of M31 |
| `MoveCountTest`, a day's moves | **Relaxed limit:** 3.25 moves of each partition instead of 2.5, and 4 instead of 3.25 at full size. The run had 12,302 moves, about 3.1. This is the cost of M21 |
| `MoveCountTest`, sparse traffic | **Changed fault and timing:** a delay of 400 ms for 24 s, instead of 18% of steal time for 20 s. It follows the rule for light loads |
| `PromotionTest`, `SynchronizationTest`, `SecondSiteTest`, `MigrationTest`, `FakeSource`, `FakeTarget` | The cases of the source's fence were deleted with it, and the silent producer is an expected failure again (unlisted-2). Step 3 allows that undo. `MigrationTest` now guards against the fence's return |
| `SequenceRestartTest.refusesSequencesOfAnAbortedTransactionAtTheFirstAttempt` | **Changed input:** version 2.0.2 instead of 1, although the older librdkafka is the one that reuses sequences. Its refusal at the first attempt is no longer checked here |
| `EncryptedResponseTest`, new in this range | 1e48ac20 checks the release after the server's close instead of after the client's reset. Both need a case |

The first three tests did not exist in 0.4.0. 8059e988 also slowed four of the recorder's actors and dropped its lz4 producer; e6f75efc restored them.

## The repairs for an overloaded machine

| Commit | Verdict |
|---|---|
| 124983d3, an Admin client for the moves | The same rate, timeouts and checks. **One gap:** that client's queue still overflows on a slow host, now silently, since nothing counts the sparse writers' completed moves. The fault runner's own moves are unaffected |
| 7c15d24c, `StalledProducerThreadTest` | As strict. The overtaking is still forced, and each breakpoint must be reached |
| 855c6430, `DifferentialTest` | As strict: the same seeds, requests and allowed differences. A colliding name still starts at leader epoch 2, which no run now compares |
| 4c171db6, the order and forks | The same seeds, limits and workloads, and `WalRecoveryFuzzTest` has the same cases. Clusters get less incidental contention, which no test asserted |
| 2ee6e216, `ControllerNodeTest` | As strict. The equality of versions was wrong, and the poll's result must now also reach its minimum. It assumes fewer than 20 commands of the leader between two requests |

## Other changed tests

| Test | Verdict |
|---|---|
| `wal-rollback.pml` | Stricter. Without a declaration it has its earlier cases. It verified in 19,411,302 states, and each of its four guards' removals gave a violation |
| `LinkFailureTest`, `SimulatedSource`, `SourceLog`, `LinkOperator` | Stricter: linking-5 passes, and the source models lost ranges |
| `SequencePolicyTest`, the other cases of `SequenceRestartTest`, `BatchAdmissionTest` | Stricter: one more refusal, and three expected failures now pass |
| `MoveCountTest`, the shrinking fleet | Stricter: even counts after 10 s instead of 80 s |
| `HomeExitTest`, `GroupStateLimitTest`, `PartialNetworkFaultTest`, `ConsolePageTest`, `WrongBucketTest`, `ReaderClusterTest`, `TestTls` | Stricter: further parameters or assertions |
| `CapacityTest`, `ProblemFinderTest`, `RecordPreviewsTest` | Other messages or fields, still exact |
| `EndVoteTest`, `MoveTest`, `AdminFixture`, `FakeFleet`, `EmbeddedTransactions`, `ScheduledGroupCoordinator`, `SimulatedBroker`, `sandbox.py` | As strict: moved code, new arguments, or a former default made explicit |
| The recorder and its checker | More actors, faults and checks. The new exemptions apply only to new actors. A seed now selects other faults |
| All other changed classes | Only new cases |

## New tests

Each asserts something, and none uses unseeded randomness, apart from generated TLS keys. Most run in simulated time.

- **`QuorumRestoreTest.refusesToFenceARunningControllerThatCannotReachTheMirror` depends on speed,** by reading. A new JVM must get the controller's answer within 3 s, in one attempt.
  `RestoreCommand.requireStoppedControllers` takes a timeout for a stopped controller, so the guard also passes a slow or paused one.
- `DisconnectMemoryTest`, `EncryptedResponseTest`, `HomeExitTest` and `ControllerNodeTest`'s poll use real time. They passed 3 of 3 runs in which their JVM was stopped at random for up to 2.3 s, over half of the time.
- `MoveTest`'s case for a re-created topic is an intermittent expected failure, so CI does not run it.

## Untried leads

1. In one of those three runs, two cases of the unchanged `ControllerNodeTest.aLoneControllerWithADamagedFileLosesNothing` exceeded 60 s in `MirrorRestore.restoreState`.
   Four other cases of that run took about 100 s and passed, so starvation is likely, but a hang was not ruled out.
2. `quorum restore` beside a paused controller that has lost its mirror.
3. The new system tests were read, but not run.
