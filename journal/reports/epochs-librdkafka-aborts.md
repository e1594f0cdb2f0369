# Independent test of the new epoch in librdkafka's aborts

Commit `e864bd50` was tested at `0a4be1ff`. No committed record was lost, and no aborted record was visible.
The scripts are in `findings/epochs`, and are called as `SCRIPT ./tidelog PORT DIRECTORY [--control]` with `PYTHON=.tools/python/bin/python`.
Comparisons use the previous release, not the commit's parent. Nothing was run on Kafka.

## Finds

### epochs-1: an abort is fatal after `transaction.max.timeout.ms` was lowered

**Caused by the fix.** Promise P9. A running producer whose `transaction.timeout.ms` exceeds the new limit still commits,
but its first `abort_transaction()` raises the fatal `INVALID_TRANSACTION_TIMEOUT`. A new producer with the same settings would be refused too.

**Cause.** Each abort now sends InitProducerId. `TransactionCoordinator.initializeProducer` checks the limit even if the request has the current identity and the stored timeout.

`abort_after_lower_max_timeout.py` showed it in 2 of 2 runs. The control and the previous release passed.

### epochs-2: a resumed abort returns early, and the next call fails with `_STATE`

**Not caused by the fix, but more frequent in these runs.** Promise P9. The application repeats `abort_transaction()` after its retriable timeout.
A following `produce()` or transactional call then raises `_STATE`. No record was lost. It needs a timeout close to the abort's duration.

**Cause,** from a debug log of 2.8.0. It is a race in the client. If the abort completes just as the call resumes, that result passes for the result of the call's first step.
Each later step then takes its predecessor's result. The fix adds a round trip to the abort, so more calls time out.

`resumed_abort_returns_early.py` runs 24 producers of 2.14.1 for 20 s without faults. The table counts those that failed.

| Timeout of the call | Tested code | Previous release |
|---|---|---|
| 2 ms | 8 | 3 |
| 5 ms | 1 and 4, in two runs | 0 |
| 30 s (control) | 0 | Not run |

`aborts_under_faults.py` also showed it with 2.0.2, 2.3.0 and 2.8.0, the last two with a timeout of 20 ms. `ABORT_TIMEOUT_SECONDS=30` avoids it there.

### epochs-3: librdkafka 2.8.0 crashes after a topic's re-creation

**Not caused by the fix.** Promise P12. The producer's process ends with SIGSEGV or a double free, while it runs or as it exits.
This happened in 5 of 5 runs, and in 2 of 2 with the previous release. The control passed. Releases 2.0.2, 2.3.0, 2.4.0, 2.6.1, 2.10.1 and 2.14.1 did not crash.

**Likely cause,** without a stack trace. The client's changelog lists a use-after-free in its metadata cache when a topic's id changes, present since 2.4.0 and fixed in 2.10.0.

Run `aborts_under_faults.py` with `FAULTS=recreate ABORT_TIMEOUT_SECONDS=30`, the directory of 2.8.0 in `CLIENT_LIBRARY_PATHS`, and a `CLIENT_PYTHON` whose binding loads it.

## What held

`aborts_under_faults.py` checks atomicity, order, duplicates, acknowledged offsets, group offsets and the producers' recovery.
It ran 20 producers of 2.0.2, 2.3.0, 2.8.0, 2.10.1 and 2.14.1. On the previous release, it found 22 lost records of committed transactions.

| Case | Result |
|---|---|
| Moves, kills, pauses, a drain and connection resets | No violation in 11,706 commits and 11,927 aborts |
| The same with `purge()` before each abort | No violation in 4,941 commits and 5,053 aborts |
| Re-creation of a second topic of the transactions | Only epochs-2 and epochs-3. The second topic's records were not checked |
| `aborts_exhaust_epoch.py`: aborts pass epoch 32,766 while the controller is paused, and the broker is then killed | The producer continued with a new id. Records and offsets were correct, and the slowest abort took 261 ms |

## The changes to existing tests

They are as strict as before, by reading. `endThreeBatches` was split, and keeps its requests and assertions, but now sends EndTxn on a second connection.
`sendSoftwareName` and `sendTransactionalBatch` send the same requests. No limit, timing, workload or seed changed.

The expected failure `withholdsSuccessAfterAReusedSequenceThatMissedTheOwner` only gained a comment. Its EndTxn connection reports no software name,
so it stands for an unidentified client. A later fix in the coordinator for librdkafka 1.x would not make it pass.

## Leads

- The README's row for invariants-2 still applies to every librdkafka version, and `journal/bugs/J59-gaps-in-tests.md` says "Fixed as reported". Neither names the remaining clients.
- By reading, invariants-2 remains during a rolling upgrade while the coordinator runs the previous release.
- The shifted results of epochs-2 might reach `commit_transaction()`, which could then return before EndTxn's response. This was not seen.
- An abort now waits for its markers, so one offline partition should block it for the whole outage. This was not run, nor were aborts after `abandon-wal` or with a full WAL.
- The software names of the Go, .NET, JavaScript and Ruby wrappers were not tested with those clients.
