# Review of the changed tests, from `bce3e774` to `8c2ece60`

A model that wrote none of these changes compared them with `bce3e774` and with the release `8f42828f`. It read the code and ran no test.
No seed changed, and no limit was raised.

## Verdicts

| Commit | Change | Verdict |
|---|---|---|
| `9db6d603` | `DifferentialTest` commits two probe offsets after every generated commit | **Weaker than `bce3e774`.** A confirmed write to the same offsets partition now precedes each later read, which hides an acknowledged commit that is not yet visible. The cause of J53 is inferred, and the failure never recurred. Probing only after a commit that stored no offset would be as strict |
| `3b580e8f` | Idle moves | Stricter than both. The release's check applies to every move, and that of `bce3e774` remains |
| `3b580e8f` | Slow requests and fencing fail CI | Stricter than both: `bce3e774` only reported them, and the release had neither check. Every former violation still fails `tidelog fault-test` |
| `d73519df` | A failed step after a request timeout is only reported | Weaker than `3b580e8f`, and as strict as both baselines. **The exemption is too wide:** any earlier call of that producer that took 2 s excuses all its later failures, even if the call succeeded during startup |
| `0d369736` | The producer budget fills only after the period without faults | Accepted. The timing changes only if that period ends over 60 s after the writer's creation. The old test was wrong then: it blamed moves for intended refusals. The required number of fills is unchanged. J59 records the failure, but not this change |
| `bb66d8af` | The fault test no longer restarts a controller after a full disk | Stricter than both: the controller must resume without help, and no halt is exempt. The comment on `ProcessFaults.fillDisk` still describes the restart |
| `a857b6fb` | Three new tests | Only formatting |
| `beff0f63` | Bounds on idle queries and on reads | Stricter than both. The former assertions remain |
| `6513dd2a` | `WalRecoveryFuzzTest` | Stricter than both. The case of two markers must now pass, with the same seeds and two more kinds of damage |
| `61d6f1ce` | `DuplicateTimestampTest` | Stricter: it must pass, and covers two batches and a move. Its sleep of 200 ms became two of 100 ms |
| `8eaec209` | `KeyCompactionTest` | Stricter: two expected failures must now pass |
| `370584a9` | `TransactionTransitionsTest` expects a timeout instead of a fencing for a late commit | Accepted. It still asserts `PRODUCER_FENCED` as the error code, and now also the fencing of a replaced instance |
| `8c2ece60` | The late commit of `LibrdkafkaTimeoutTest` becomes an expected failure | Accepted. The test is newer than both baselines, and its fix was undone |
| `64ec8fdf` | `BootIdTest` expects `MOUNTED` instead of `UNKNOWN` | Accepted. It follows the product, and the former cases of `ClockAgreementTest` are unchanged |
| `416b4f4a` | `ClientStates` ignores the close time | As strict. The product no longer has one |

The other changes add cases, adapt signatures, or install MirrorMaker's jar.

## Possible intermittent failures on a busy host

| Test | Trigger |
|---|---|
| `MigrationGuideTest.setsThePositionsOfRewoundAndLateGroupsOrFails` | Its last script runs once, and must start a JVM, join a group and read the checkpoints within `timeout 20` and `--timeout-ms 10000`. Otherwise it exits with 0 instead of 1 |
| `DuplicateTimestampTest`, after the move | A scrape that waits 200 ms reports older statistics, so `unuploaded_bytes` can be 0 before the upload. The new owner can then read the batch, and the test expects -1 |
| `DuplicateTimestampTest`, on one owner | A lookup of over 1 s returns -1, and the test does not retry |
| `LibrdkafkaTimeoutTest` | `transaction.timeout.ms=5000` also limits the first delivery, and the transaction that must commit |
| `FaultRunnerTest` | `SLOW_REQUEST` now fails CI, and the slowest commit of six runs took 4.7 s. Only a slow concurrent plain send raises its limit of 5 s |
| `FaultRunnerTest`, rarely | If a restarted controller logs a full disk before `Restarted this controller`, `NodeMonitor` reports its next restart as `NODE_CRASH` |

## Assertions that cannot fail CI

- With `deterministic = false`, a test passes whether or not its assertions hold. The new ones are `delaysNoAbortOfLibrdkafka`, `LibrdkafkaCommitRetryTest`,
  `releasesJavaAdminClientFromAnUnansweredHandshake`, `losesNoWriteWhenTheLastMarkerAndTheLastFrameAreDamaged` and two targets of `servesNoWrongContentUnderAValidChecksum`.
- `abortsAndContinuesAfterALateCommit` accepts any failure of its client, including a commit that succeeds after the timeout.
- A concurrent plain send of 2.4 s raises the limit of `SLOW_REQUEST` beyond the period of 12 s. A move can cause that latency on an idle host too.
- `ReleaseReplayTest` and `upgradesTheBrokersBeforeTheControllersUnderLoad` are skipped without the release's build, even in CI.

## Corrections

These followed the review. `DifferentialTest` probes only after a commit that stored nothing. A request timeout excuses failures for 15 s.
`fencesALateCommit` checks the late commit's error, and its transactions may take 20 s. The tests of the migration and of the append time poll where the review names a race.
The limit of `SLOW_REQUEST` and the message of `NodeMonitor` are unchanged.

## Later changes, from `8c2ece60` to `62b126cb`

A model that wrote none of these changes read them, including the corrections above, and ran no test. No seed changed.
The only raised limit is the transaction timeout of `LibrdkafkaTimeoutTest`.

| Commit | Change | Limits, timing or workload | Verdict |
|---|---|---|---|
| `dbe944d9` | `DelayedKeyCompactionTest` has three brokers instead of two | Workload. The same seed yields another schedule | The assertions are the same, but **the four former cases no longer run with two brokers**, and only the new cases need three. The leader now reports the controller outage too, so no test depends on the worker's own `getOutageDurationMs`, which is the only protection under a leader of the previous release |
| `9c211cf9` | `DuplicateTimestampTest` retries a response without a time | 30 attempts instead of 1 | **Weaker.** A wrong time still fails it, but a broker that answers every first retry with -1 passes. Retrying only after a response that took 1 s would be as strict. The new wait for the upload is stricter |
| `9c211cf9` | `MigrationGuideTest` repeats its last script | Attempts for 5 minutes instead of 1 | **Weaker.** It ignores runs that fail with another error, and no longer requires exit code 1. A run that succeeds must set position 0, which is correct |
| `e57d58a5` | `AbandonWalTest` deletes the lost range before the commit | Workload | Stricter for the present code, which ignores lost ranges. **It replaces the former case:** CI has a commit with a retained range only under a controller of the previous release |
| `9c211cf9` | `DifferentialTest` probes only after a commit that stored nothing | Fewer probes | Stricter than `8c2ece60`. A read directly after a successful commit is checked as in `bce3e774`. J53 still describes a probe after each commit |
| `9c211cf9` | A request timeout excuses failed calls for 15 s | New limit | Stricter, but 15 s exceed the period of 12 s, so a timeout within the period still excuses the rest of it. No test covers the limit |
| `9c211cf9` | `LibrdkafkaTimeoutTest` | `transaction.timeout.ms` is 20 s instead of 5 s | As strict: it waits for the abort's state, still for 90 s. `fencesALateCommit` adds a check |
| `aea0e00f` | `QuantitiesTest` refuses `M` instead of `m` for two settings | Inputs | Accepted. The former cases required the refusal that broke upgrades (diskfull-2). Topic defaults must still refuse `m` |
| `5204eb03` | `recreated_topic_offsets.py` reads `PREVIOUS_LAUNCHER` instead of `OLD_LAUNCHER` | Workload of `findings/run`, which sets only the latter | Accepted: it now runs the case that showed monitoring-1. **No row of the index runs the variant with an upgrade,** and `journal/reports/monitoring-console-users-and-migration.md` has the former name |
| `5204eb03` | `findings/index.tsv` marks isolation-1, procedures-1 and monitoring-1 as fixed | None | Accepted. Their scripts must now pass, but leave CI. Each bug has a test in CI |

The other changes add cases, rename variables or adapt signatures.

| Test | Possible intermittent failure on a busy host |
|---|---|
| `AbandonWalTest.refusesToCommitATransactionThatWasOpenAtTheLoss` | A takeover, a run of `abandon-wal`, a move and now DeleteRecords must fit into the default transaction timeout of 60 s. The variant for the previous release allows 600 s |
| `FailedElectionTest`, rarely | It assumes no election between `awaitLeader` and the creation of `raft-meta.tmp`, with an election timeout of 400 ms. Otherwise it can stop a follower and time out |
| The two new expected failures of `BrokerDepartureTest`, rarely | A wait of over 90 s throws `OperationException`, which `ExpectedFailure` does not excuse. One test waits for a takeover under the load of 48 producers. The other's client can block for 30 s in each of a step's 10 calls |
| `FaultRunnerTest` | Both triggers above remain |

Both new expected failures have `deterministic = false`, so none of their assertions can fail CI. That includes the step before the kill.

After the second review, `DuplicateTimestampTest` retries only a response that took 1 s, and `MigrationGuideTest` requires exit code 1 of every failed run.
The former cases of `DelayedKeyCompactionTest` have two brokers again. `AbandonWalTest` runs with and without the deletion, and with a transaction timeout of 600 s.

Independent checks of later fixes read these changes, and found them as strict as before: `StateCapacityTest`, `CorrectedShardTest`, `SequenceRestartTest`, the oversized key of `MirrorTest`, and the migration's scripts.
The same holds for the tests that now set feature level 0. With `OLD_LAUNCHER`, `tombstones/mirror_with_slow_volumes.py` leaves its broker on the previous release.

## The script of losses-1

An independent check read the change of `c340347d` to `findings/losses/commit_at_unfenced_coordinator.py`, and accepted it.

| Question | Verdict |
|---|---|
| Was the old script wrong? | Yes. It required `abandon-wal` to succeed during the cut, which nothing promises, so it reported a safe refusal as inconclusive |
| Is the new one as strict? | Yes, for a commit after the command's success. The faults, the delay of 5 s and the comparison are the same. It accepts only a refusal that names the isolated WAL, none with `--control`, and then requires success. In one run each, it showed the bug on the commit's parent and passed on `a720792c` |
| What changed in its timing? | The first command has 30 s instead of 600 s. **With the fix, the cut ends before the commit,** so no commit reaches an isolated coordinator. One that does still stores half a transaction: [revocation-2](revocation-abandon-wal-and-revoked-wals.md) |

## `59fbc6d2`: topic ids for stored offsets

An [independent check](assignors-static-members-and-stored-offsets.md) read these changes.

| Change | Verdict |
|---|---|
| `hidesAnOffsetWithoutTopicIdFromATopicThatWasRecreatedDuringAMove` runs the migration's timer instead of the cleanup, and must pass | Stricter. Its assertion is the same, and fails if no timer was scheduled. Both versions let background work run before the second load |
| `hidesAnOffsetWithoutTopicIdAtTheInitialFeatureLevel` becomes the expected failure | Accepted. It shows one of the three remaining cases; the time before a batch and a broker above 15/16 of its limit have no expected failure |
| `ShardFixture` records timers and has a feature level; the shard of `GroupStateLimitTest` is loaded and active | As strict. Timers run only on request, the default level is the same, and no assertion or limit changed |
| `FakeLog`, `FakeGroupBudget`, `EmbeddedGroups`, `ScheduledGroupCoordinator` | They only adapt to new signatures |
