# J59: gaps in the checker

**Found by** reading the checker against the promises.

| Gap | Check | Test |
|---|---|---|
| The 5 s bound covered only plain sends | `SLOW_REQUEST` for fetches, offset commits and each step of a transaction, also with request timeouts of 10 s | `MoveDelayChecksTest` |
| Dense offsets with transactions | A final Fetch lists the markers, and each offset must have exactly one record or marker | `TransactionChecksTest` |
| Dense offsets with compaction | Without transactions, the end offset is at most the number of sends | `CleanupChecksTest` |
| False fencing | `FALSE_FENCING`, unless the transaction timed out or an abandoned initialization may have arrived late | `FencingChecksTest` |
| Simulation tests tolerated every logged error | Each names the errors that it expects | `WalContainmentTest`, `WalFollowerTest` |

One run of each profile, with 376 faults in all and a load average near 60 on 32 cores, had no violation.

## In CI

CI first only reported `SLOW_REQUEST` and `FALSE_FENCING`, which the review rejected. Their violations are now divided by cause.
Each kind fails `tidelog fault-test`.

| Anomaly | Condition | In `FaultRunnerTest` |
|---|---|---|
| `FALSE_FENCING` | No timeout, and no earlier initialization that timed out. A slow host only adds such excuses | Fails |
| `SLOW_REQUEST` | Over 5 s plus three times the slowest concurrent plain send, or a step that fails without a request timeout of its producer in the 15 s before | Fails |
| `SLOW_ABORT` | An abort of librdkafka takes over 5 s | Expected failure of [frameworks-5](frameworks-5-move-blocks-librdkafka-abort-60-ends.md) |
| `SLOW_REQUEST_UNDER_LOAD` | Any other request over 5 s, or failed step | Reported |
| `LATE_FENCING` | A fencing over 15 s after an initialization that timed out, and after the faults that could delay it | Reported |

The last two cannot fail CI without a dependence on the host's speed: a correct cluster yields the same trace if its host is descheduled
for that long. The plain sends measure the host, and `SLOW_MOVE` limits them to 5 s in CI.

Of six runs at load averages of 70 to 120 on 32 cores, none had one of these five anomalies. The slowest commit, of the shared Admin client, took 4.7 s.
One `aged` run failed with `SLOW_MOVE`: its clients took 90 s to start, so `ProducerBudgetWriter` had filled the budget before the period without faults.
The writer now waits for the end of that period.
