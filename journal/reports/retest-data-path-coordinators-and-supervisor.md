# Independent test of fixes to the data path, the coordinators and the supervisor

The tester was a model. Its scripts are not in the project. It tested c3779102 for 30 minutes on 6 cores, with
`TIDELOG_JVM_OPTIONS=-XX:TieredStopAtLevel=1` and at most 4% of steal time.

## retest-1: a closing producer's first request is dropped at half of the budget (new with 6f22db4f)

- **Promise.** The limit for `acks=0` requests of closed connections in protocol.md, and overload-3's "Cost: none while the budget lasts". X9 allows the loss itself.
- **Trigger.** `kafka.request.memory.bytes=16MiB` is exhausted, because the volume pauses beside 40 bulk producers. Short-lived librdkafka producers with `acks=0` each send one record of 45 KB and close, while the broker pauses for 0.2 to 0.6 s.
- **Effect.** Their records are dropped once closed connections hold 8 MiB.

| Dropped records | Of 230 | Of 600 |
|---|---|---|
| c3779102 | 40 and 89 | 345 |
| c3779102, each producer has sent a record before | 0 | 189 |
| 0.4.0 | 0 | 63 |

- **Control.** Without the broker's pause, 0 of 200 are dropped.
- **Cause.** `Connection.bufferLastInput` grants the whole budget only after an `acks=0` request has started. A connection whose first request waits for memory counts as one with `acks=all`.
- **Possible fix, untested.** Read `acks` from the first Produce request of the pending input.
- **Script.** `first-request-dropped-at-close.py`

## What held

| Fixes | Run | Result |
|---|---|---|
| All | The recorder, profile `fast`, seed 771: 10 faults, 41,361 acknowledgements | No violation. The slowest recovery took 55 s, for share consumers after overlapping cuts |
| 4b195d1a (B1, B2, W7) | 12 Java producers, an upgrade from 0.4.0 node by node, 707 requested moves, and three kills during object store pauses | 3,242 committed and 19,451 aborted transactions of 40 partitions. Tail, random and final `read_committed` consumers saw no aborted record; the tail and final ones missed no committed record |
| 4b195d1a | The same without the upgrade: 600 partitions per transaction, a pause of 88 s with a kill | 369 committed and 2,213 aborted, 50,480 refusals at the limit, no violation and no producer error |
| 07411dc8 (B2) | librdkafka 2.14 under four software names, with a drain, a kill and a pause | 845 committed and 363 aborted transactions; no wrong record or offset |
| e2f49880, 4931709d (W11) | The only controller pauses for 15 s beside four groups with session timeouts of 6 to 45 s | Consumers continue, and no member loses its assignment |
| 6f22db4f | Throttled, closed connections fill their share beside unthrottled short-lived producers | No unthrottled record is dropped, in 3 runs |
| 5fc3a976, dd2f1b33 (M1, M18, M21) | Five resizes of 3,000 partitions between 2 and 5 brokers, each with a volume service killed | Each ends in 9 to 12 s, with even counts 3 s later; no failed send, and at most 0.5 s of latency. The final count of records failed, see below |

## Observations

- A wrapper of librdkafka that hides its version, and aborts without `flush()`, can hang in its next commit also when the purged batch was never sent. Release 0.4.0 does the same.
  The compatibility page names only a stored batch.
- With the controller and the volume service both paused for 7 s, members with a session timeout of 6 s lost their assignments, and on 0.4.0 they did not. That is the cost of 4931709d, in one run each.
- librdkafka's `list_offsets` failed once with `FENCED_LEADER_EPOCH`, 10 s after a resize. It was not examined.

## Untried leads

A stall of the whole machine ended a second run of the resizes, and a run of commits before a close, without a result.

- Only read: fcd03be9, 8a458f53, 9f4e3625, b9eaeec1, 4b69eabc, b24479ec and 0400344e had no run with their own trigger.
- `ClosedConnectionCharge.addRequest` keeps each charge until the connection ends, outside the throttled share. Several throttled tenants might thus exceed their three quarters; the runs had one tenant.
- With TLS, slow readers of Metadata now hold their tenant's share of large responses, which might delay that tenant's JoinGroup and OffsetFetch.
- An old duplicate is now refused for unrecognized clients. A true retry after the eviction of its producer might reach that case.
