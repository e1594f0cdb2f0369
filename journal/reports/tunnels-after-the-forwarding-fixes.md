# Independent test of the fixes to forwarding

The tester was a model. Its scripts are not in the project; the bugs' files name the tests that replace them, and each bug's present state.

All runs had 3 cores of a machine with a load of 70 to 190, and `TIDELOG_JVM_OPTIONS=-XX:TieredStopAtLevel=1`.

## tunnels-1: a forwarder drops a commit that precedes a disconnect (new since 0.4.0)

- **Promise.** F11, and the rule that a hop adds no behavior. `DispatchedRequest.essential` says that "a commit just before a disconnect must" run, and a comment in `sendPermittedWrite` intends the same.
- **Trigger.** No fault. A client sends OffsetCommit and closes its connection without waiting, as kafka-python does for `commit_async()` and then `close(timeout_ms=0)`. The client has a home, uses a reader, or is at a former coordinator.
- **Effect.** The commit never takes effect, so the next consumer repeats records. No acknowledged commit is lost. By reading, LeaveGroup and EndTxn take the same path.
- **Runs.** Commits without effect, in 2 of 2 runs:

| Client and route | fda5d9f0 | 0.4.0 |
|---|---|---|
| Socket, at the coordinator | 0 of 45 | 0 of 15 |
| Socket, at another broker | 41 of 45 | 1 of 15 |
| Socket, at a reader | 43 of 45 | 1 of 15 |
| kafka-python 2.3, at the coordinator | 0 of 15 | 0 of 15 |
| kafka-python 2.3, at its home | 11 of 15 | 0 of 15 |
| Java 4, `commitAsync` and `close(ZERO)`, at a reader | 0 of 30 | Not run |

- **Control.** With 0.3 s between the commit and the close, 0 of 75 are dropped.
- **Cause.** `ClientTunnels.sendPermittedWrite` sends the permit request with `outlivesClient=false`, and fails the write as unsent if `clientClosed` when the permit arrives. The write's own `outlivesClient` therefore matters only after a whole round trip. `RoutedRequest.runRound` also sends a first round to the local handler if the close came first, which explains the few losses of 0.4.0.
- **Possible fix, untested.** Let the first attempt's permit outlive the client, and send the write if the request is younger than the permit's lifetime. homes.md already allows 2 s after a connection's end.
- **Script.** `commit-before-disconnect.py`

## tunnels-2: slow consumers with a home stop that home's tail consumers

- **Promise.** F3 (`NOT_LEADER_OR_FOLLOWER` only without an owner), and the rule that a hop adds no behavior. It is saturation-6 through a home, whose fix covers only direct connections.
- **Trigger.** No fault. 200 homed consumers read batches of 900 KB at 100 KB/s each, from one broker with `memory.bytes=1536MiB`. Another homed consumer reads a tail of three such batches a second. The consumers are plain sockets with Fetch v4.
- **Effect.** The tail consumer got 4 and 5 of 90 batches, up to 36 s late, and 9 and 10 `NOT_LEADER_OR_FOLLOWER` errors for a healthy partition. It lasts as long as the slow consumers read. With 100 of them at 200 KB/s, the delay was 4.1 s.
- **Runs.** 2 of 2. **Control.** With the same load on direct connections, it got 90 of 90 within 0.1 s, without an error. Release 0.4.0 also fails (10 of 90), but returns no errors.
- **Cause, by reading.** `ResponseMemory` has no reserve for fast clients, unlike `ResponseWindow.tryAdmitBatch`. An owner's first batch exceeds the window, and any tunnel that polls (`MEMORY_RETRY_MS`) may take freed memory. The home closes only a client that reads nothing. The unread tunnel then hits the hold of 8 s, and the owner closes tunnels as slow readers ("it reads its response slowly while response memory is exhausted", from the home's address). `FetchForwarder` records those failures in the shared `PartitionOutages`.
- **Script.** `slow-homed-consumers-delay-tail.py`

## tunnels-3: one unreachable owner stops KafkaJS on all partitions for the whole cut (new since 0.4.0)

- **Promise.** F3 ("so that they do not delay the connection's others") and F10. homes.md now admits a delay, but only of 8 s.
- **Trigger.** The two brokers of a fleet of two are cut from each other for 50 s, which evacuates neither (X31). Consumers with broker 0 as their home read one partition of each broker.
- **Effect.** KafkaJS gets nothing from the home's own partition until the cut ends. In one run it rejoined its group over 1,000 times in 80 s. No stall outlasts the cut. In a fleet of three, the evacuation ends the stall after 4.7 s.
- **Runs.** 2 of 2. The longest delay of the healthy partition:

| Client | fda5d9f0 | 0.4.0 (1 run) |
|---|---|---|
| KafkaJS 2.2.4 | 50 and 51 s | 0.3 s |
| kafka-python 2.3 | 8.0 s, once | 0.1 s |
| librdkafka on a `home` listener | 8.0 s, twice | 2.0 s |

- **Control.** Without the unreachable partition in the subscription, at most 0.1 s.
- **Cause, by reading.** Each response now has `NOT_LEADER_OR_FOLLOWER` for an unanswered partition (`Result.UNANSWERED`), where 0.4.0 often repeated its known offsets. KafkaJS discards a whole response with one error. librdkafka's second hold fits `answerRequest`, which clears `failedPartitionIds` when a request omits the failed partition during its backoff.
- **Script.** `failed-owner-stalls-other-partitions.py`

## tunnels-4: a reader never answers a group request whose hold has ended (also in 0.4.0)

- **Promise.** F12 (`NOT_COORDINATOR` after 8 s), F24 and B5 ("never silently dropped").
- **Trigger.** A reader is cut from the coordinator for 17 s, longer than the hold.
- **Effect.** OffsetCommit, OffsetFetch and Heartbeat get no response, also 25 s after the cut's end, and the connection stays open. Later requests on it wait too, until the client's own timeout. ListOffsets gets its response after 10.3 s, and a new connection commits in 0.1 s. In `commits-across-tunnel-faults.py`, a broker answered `NOT_COORDINATOR` after 13 s. There one reader connection had no further response for about 100 s after a reset of 0.1 s, which probably is the same bug.
- **Runs.** 2 of 2, and 1 of 1 on 0.4.0. The other script showed it in 2 of 2. **Control.** After a cut of 3 s, all four are answered in 3.3 s.
- **Cause, by reading and unconfirmed.** The last round of `RoutedRequest` calls the local handler. `GroupService.callShard` then waits for `publisher.getReadiness()`, which seems never to complete on a reader (`completeStart` polls `time.isInitialized()`). Any outage of a coordinator beyond the hold should have the same effect.
- **Script.** `reader-never-answers-after-hold.py`

## What held

| Run | Result |
|---|---|
| Recorder, `random:9:2`, seed 41: 14 cuts, pauses, freezes and resets, with homes and two readers | No violation in 96,594 acknowledgements, 129,740 reads, 1,137 transactions and 6,255 commit events. One recovery took 49 s (group `mixed`, not examined) |
| Recorder, upgrade of all 12 nodes from d57fd0fe and rollback of all, under load, without `finish-upgrade` (`switch_release` in A copyrun`) | Nothing lost or wrong on new nodes in 311,568 acknowledgements, 393,189 reads and 3,108 transactions. `history verify` passed. The checker failed, as below |
| `stale-high-watermark.py`: pauses and moves, with waits of 0, 20 and 300 ms | 0 stale of 11,902 results at a home, and 0 of 9,032 at a reader |
| `commits-across-tunnel-faults.py`: a reset, and cuts of 7 and 28 s | 0 of 16 refused commits took effect afterwards, among 73,368. At a broker, the longest wait after a fault was 1.0 s (0.4.0: 7.9 s) |
| `hot-partition-starves-cold.py` | A homed consumer read 300 of 300 cold records in 2.0 s beside a busy partition |
| `tidelog_forwarded_response_bytes` after 100 to 200 consumers closed within responses | 0 in 3 of 3 runs |

The upgrade's checker reported 18 stale high watermarks, all from readers that then ran 0.4.0 (checker-5; 14 were -1 without an error).
It also reported one KafkaJS transaction that failed with `NOT_COORDINATOR`. My script had restarted two volume services 25 s apart without waiting for redundancy, and
brokers briefly had neither a controller nor a confirmed WAL. I did not repeat it. One `status --check` failed for a slow broker, at a load of 177.

## Untried leads

1. leads-2, -3, -6 and -8, reading-4, routing-4 and specs-4 were only read. The recorder changed ACLs, but no run used SASL, TLS or a low limit of open files.
2. `ReaderNode` binds a connection that waited in the accept queue during a pause to the new epoch. A client that skips ApiVersions and whose close is lost could get an old DeleteTopics executed.
3. Fetch failures that come from the home's own memory (tunnels-2) enter `PartitionOutages`, and may use up the hold of that home's `acks=0` producers.
4. `FetchForwarder` calls `recordFailure`, not `recordMissingOwner`. A consumer that fetches an offline partition less often than every 6 s may wait 8 s each time.
5. A permit can be requested up to about 15 s after a write's arrival. If the client's close is lost, the write can start well beyond the 2 s that homes.md states.
6. After a confirmed cancellation, a lost write still waits 8 s for a later leader epoch, although its owner is healthy.
7. A DeleteRecords to the high watermark counts the opening of its tunnel and its permit toward its age of 1 s, so it may always fail at a distant reader.
8. A controller of 0.4.0 lacks `ACL_CREATIONS`, so leads-2 may remain for patterns while it leads.
