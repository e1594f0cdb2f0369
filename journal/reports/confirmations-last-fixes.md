# Independent test of the last fixes to links, closed connections, the autoscaler and access

The tester was a model. Its scripts are not in the project. It tested 90b71104 for 20 minutes on 6 cores, with at most 2% of steal time where a script measured it.
Each case ran once unless it says otherwise.

## confirmations-1: first requests with `acks=all` take the budget of `acks=0` (new with c63ac8ea)

- **Promise.** The limit for `acks=0` requests of closed connections in protocol.md. X9 allows the loss itself. The entry of retest-1 names the mechanism as a cost, but not that other clients lose records.
- **Trigger.** `kafka.request.memory.bytes=16MiB` is exhausted. While the broker pauses for 0.4 s, 450 librdkafka connections with `acks=all` send their first request of 45 KB and close.
  Then 50 established producers with `acks=0` send one record each, 2.2 MB in all, and close.

| Case | Dropped of 50 |
|---|---|
| 90b71104 | 7 and 50 |
| 90b71104, the `acks=all` connections have produced before | 0 |
| 0.4.0 | 0 |

- **Cause.** `Connection.bufferLastInput` grants the whole budget to a connection that has not produced, so nothing is reserved for those that are known to use `acks=0`.
- **Possible fix, untested.** Grant such a connection three quarters. The 10 of 16 MiB of retest-1 would still fit.
- **Script.** `first-requests-displace-acks0.py`

## An unanswered commit undoes a later one more often than in 0.4.0

An earlier tester saw this, and judged that the documents allow it. A raw client sends a commit and closes. After an interval, a higher commit on another connection is acknowledged by the coordinator.

| Route of the first commit | Interval | Rewound at 90b71104 | Rewound in 0.4.0 |
|---|---|---|---|
| Another broker | 2 ms | 100 of 100 | 10 of 100 |
| Another broker | 10 ms | 5 of 50 | 0 of 50 |
| A reader | 2 ms | 100 of 100 | 12 of 100 |
| A reader | 10 ms | 0 of 50 | 1 of 50 |

None was rewound at 50 or 300 ms, or without a hop. The cause of the difference was not traced: 0.4.0 may drop the first commit instead. Script: `late-commit-rewinds.py`.
Of three commits that precede a close, the last still never takes effect (20 of 20 on each route).

## What held

| Fixes | Run | Result |
|---|---|---|
| 40f1eb6d (N1, N6, N7) | Two lost ranges in each of four compacted topics, with none, some or all of the records between them overwritten, and in two topics the first ones behind them | 44 of 44 comparisons of source and copy are equal. A first run compared before the lag was 0, and is void. The copy took 12 to 15 s |
| c63ac8ea | The case of retest-1; one commit before a close, on three routes | 230 of 230 records; 60 of 60 commits |
| ca2f9d0a (B1) | A leader that lists two of three volume services, and then the loss of one machine's disks | Three replicas remain, and 600 of 600 records. `status --check` passes before the loss, and then reports `WAL_UNDER_REPLICATED` |
| d8d311bf (M24) | The case of overload-5 | The count stays at 8 or more |
| d8d311bf, 3a980320 | A killed controller, after `scale 3` under load and again without load | The count stays at 7, and later falls to 1. After the second restart it is the fleet's size. The new brokers get partitions and no coordinator |
| d8d311bf, 3a980320, 83219006 (C15) | A 0.4.0 cluster under load gets a new controller and one new broker. The controller returns to 0.4.0, and is upgraded again | 49,061 of 49,061 records, and every check passes. The stored 8 survives the rollback. The count starts at the fleet's size under 0.4.0 and at the first upgrade |
| 83219006 (S6, F23) | The case of revocations-1 | Confirmed after 0.57 s; none of 1,242 successful requests was sent after that |
| 068e8644 (S20) | The case of revocations-2 | Every change that is reported as committed is stored |
| c4717bf7 | The case of revocations-3 | A forged or expired list of the root admits no new client. `status --check` still passes with an expired list |

## The changed tests, by reading

| Test | Verdict |
|---|---|
| `DisconnectMemoryTest` | **Less strict.** The upper bound doubled with the fix. No test was found that fails if the half for `acks=all` connections is removed. It needs a case whose connections have produced before |
| `BatchAdmissionTest` | As strict for clients with retained digests, and the expected failure now passes. That case gained a retained digest, so it no longer covers a client without one. The second restoration is a new expected failure |
| `DegradationTest` | As strict for its purpose. It exempts only the command that stores the desired count, and no bound limits how often that is sent |
| `ViewVersionsTest` | As strict. The boundaries moved from 3,000 to 3,500 ms with the product, and the silent nodes' one is still exact. Two cases are new |
| `QuorumRestoreTest` | The assertions are unchanged. It now waits until the controller answers, so only `RestoreCommandTest` covers one that does not |
| The librdkafka binding (1bbb0563) | As strict. Records, limits and checks are unchanged. Errors of fetch events were only logged before |

## Untried

- ba0eb8e0, 758f6c88, 3b445837 and 2404091b were only read, and a372191a was not examined.
- A leader that lists one of three volume services: it was not elected in 8 attempts.
- A move or a kill of the source's owner during the search for a range's end.
- confirmations-1 without a pause of the broker.
- The reachability probes of readers count as view checks, so a revocation may wait 500 ms although no reader is cut off.
