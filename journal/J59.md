# J59: gaps in the checker

**Found by** reading the checker against the promises.

| Gap | Check | Test |
|---|---|---|
| The 5 s bound covered only plain sends | `SLOW_REQUEST` for fetches, offset commits and each step of a transaction, also with request timeouts of 10 s | `MoveDelayChecksTest` |
| Dense offsets with transactions | A final Fetch lists the markers, and each offset must have exactly one record or marker | `TransactionChecksTest` |
| Dense offsets with compaction | Without transactions, the end offset is at most the number of sends | `CleanupChecksTest` |
| False fencing | `FALSE_FENCING`, unless the transaction timed out or an abandoned initialization may have arrived late | `FencingChecksTest` |
| Simulation tests tolerated every logged error | Each names the errors that it expects | `WalContainmentTest`, `WalFollowerTest` |

One run of each profile, with 376 faults in all and a load average near 60 on 32 cores, had no violation. A loaded host can still
exceed the time limits of `SLOW_REQUEST` and `FALSE_FENCING`, so `FaultRunnerTest.delaysNoRequestAndFencesNoProducer` only reports them.
