# History checker and fault test

**Problem.** The promises need evidence that does not share the broker's assumptions.

## Design

**librdkafka.** kcat's delivery messages do not identify a record, so the workload calls the library through Java's
foreign function API.

**Validation against Apache Kafka** (3 brokers, no faults, before the checks of retention and key compaction were
added). The first run reported 17 `WRONG_END_OFFSET` violations. One producer used `acks=1`, which Kafka acknowledges
before the high watermark moves, so the workload was wrong. With `acks=all`, 25,722 acknowledged sends, 149,957 received
records and 585 transactions showed no violation.

**Partitions.** A TCP proxy acknowledges packets itself, so it cannot imitate one-way loss. Each node therefore has a
network namespace behind a router that drops packets by source and destination.

**A move copies no history.** Clients cannot observe this, and the nodes' own counters would miss a copy by a path that
nobody counts. The test reads the byte counters of the brokers' network interfaces instead, around a move of every
partition after the clients have stopped. The first measurement was 219 KB for 40 MB of records.

**Retention by age, with clocks that jump by 3 days.** A retention of seconds would let any jump delete everything
legally, so nothing could be checked. Instead a record's timestamp is 30 s times its value id, and the workload shortens
`retention.ms` as the ids advance. Three days are then about 7 s of the run.

**Key compaction.** With a fixed set of keys, the next write hides the loss of a key's last record. Keys therefore
change every 4,000 value ids, and the final read checks the last record of each. Bug 4 was one missing record.

## Bugs found

| # | Seen as | Cause | Fix and test |
|---|---|---|---|
| 1 | A controller never started again, after 87 faults | With a full disk, Ratis renames its empty temporary file over `raft-meta` | The controller rebuilds that file at start-up. `RaftMemberTest` |
| 2 | librdkafka 2.0.2 ended with a fatal sequence error, after 60 faults | After a leader change it sent a batch ahead of one that it was retrying, and counted the earlier one as acknowledged (its issue 4438, fixed in 2.3). Kafka's answer would be the same, but Tidelog changes leaders far more often, and Debian 12 ships that version | On a partition that has moved, a connection's first sequence gap gets a retriable error. `SequenceGapTest` |
| 3 | `ABORTED_READ` in runs of 151 and 401 faults; in the second also two committed records missing | A broker whose volume fails hands off at its confirmed end. That undid unconfirmed transaction markers in the transaction index, but not their epochs in the producer table. The next owner dropped the repeated marker as a duplicate, and took the still open transaction for the producer's next one, which it therefore never added at the coordinator. The records shared the outcome of a later transaction | Truncation restores the producer's entry. `MarkerTruncationTest` |
| 4 | `WRONG_COMPACTION`, after 12 faults on 2 cores; none of them was needed | A read from objects added the aborted transactions that the owner keeps for its hot cache. Once key compaction had removed such a marker, a `read_committed` consumer never saw the abort end, and skipped that producer's committed records | Uploaded offsets take aborted transactions only from the objects. `CompactedAbortMarkerTest` |
| 5 | `NO_PROGRESS` after 152 faults: a controller with an empty disk never caught up | The leader took a snapshot just after sending one, and sent that too, 44 ms later. Ratis ends a reload by overwriting its flag for the next one, so the second snapshot was never loaded. Over 2,000 earlier faults had not met this | A follower refuses a snapshot until the previous one is loaded. `SnapshotInstallationTest` |
| 6 | librdkafka 2.0.2 ended with a fatal sequence error again, after about 840 faults | It sent a batch ahead of 41 records that had timed out at a cut-off owner. Those were neither stored nor acknowledged, so the error was true. The fix for bug 2 covered only a connection's first gap | librdkafka gets the retriable error for every gap on a partition that has moved. It closes a real gap by itself, with a new epoch. `SequenceGapTest` |

That the batch of bug 6 was sent twice follows from the broker's code, which has no other way to that error. The run had
no librdkafka log, so the order of events inside the client is not known.

Bug 3 was found by counting offsets: between two of another producer's transactions there was room for only one marker.
A first guess for bug 2, that the broker had lost producer state, was wrong: the client's message put the earlier batch's
failure 6 ms before, less than its retry backoff, so that batch could not have been resent yet.

## Runs

These were on a shared 32-core machine with a load average of 25 to 130. "Fixes" lists those in the build.

| Seed | Faults | Variant | Fixes | Result |
|---|---|---|---|---|
| 1 | 22 | | | Passed |
| 2 | 87 | | | Bug 1 |
| 3 | 60 | | | Bug 2, and `INVALID_TIMESTAMP` (below) |
| 3 | 151 | No full controller disk | | Bug 3 |
| 5 | 401 | The same | 2 | Bug 3 |
| 1 | 12 | On 2 cores | 2, 3 | Bug 4 |
| 5 | 501 | No full controller disk; librdkafka 2.14.1 | 2, 3 | Passed |
| 2 | 500 | | 1 to 4 | Passed |
| 8 | 251 | `--rate 6000`, 16 MiB WALs, other reservation semantics | 1 to 4 | Failed: such a WAL refuses batches above 512 KiB. librdkafka lost those sends, started a new epoch and duplicated records that it was retrying. Such a capacity is now refused, and so is a `max.message.bytes` above the WAL's limit (`BatchSizeLimitTest`) |
| 8 | 305 | The same with the usual 64 MiB | 1 to 4 | Passed |
| 10 | 401 | Only faults of brokers and volume writes; librdkafka 2.14.1 | 1 to 4 | Passed |
| 11 | 602 | | 1 to 4 | Passed |
| 12 | 152 | | 1 to 4 | Bug 5 |
| 12 | 1,002 | | All | Passed |
| 1 | 232 | At `06a3828`, after later changes to group commits and transactions | All | Passed |
| 12 | 1,000 | At `2c2d54c` | All | Passed |
| 10 | 207 | Only faults of brokers; librdkafka 2.14.1 with debug logs | All | Passed |
| 12 | 301 | With the three checks under "Gaps in the checker" | All | Passed |

The later runs each had an 8-core machine.

| Commit | Seed and faults | Result |
|---|---|---|
| `1ca5179` | 21: 1,001; 22: 1,003 | Passed |
| `d6911e0` | 12: 1,002 | Passed |
| `d6911e0` | 23: 849 | Bug 6 |
| `8d23409` | 23: 1,002; 25, with only faults of brokers and volumes: 1,001 | Passed |
| `8d23409` | 12: 1,000; 24: 1,000 | One false report each, below |
| `96f9fa3` | 12: 1,002; 23: 1,000; 24: 1,001 | Passed |
| `e1b1e29` | 12: 1,002 | Passed |

At commit `e0a5d53`, on 10 VMs with one node each and the fault test's settings, 12 power losses in 205 s caused no violation: a volume
service 2 times and both once, the object service 2 times, each controller once, a broker once, and all nodes at once 3
times. The run had 284,991 acknowledged sends and 6,007 transactions, and `tidelog history verify --read-data` found no
problem. A power loss killed the VM's processes and discarded its unsynced page cache. It did not discard completed
`O_DIRECT` writes, so the loss of a disk's own write cache is untested.

**A false `NODE_CRASH`.** A drained broker retired and stopped in order, but four lines from the group coordinator moved its
retirement out of the last five lines of its log, which were all that the test read. The first correction read the whole
log; its review found that a crash in the next start would then pass. The test now requires the process with the last pid to
log its retirement and its stop (`NodeMonitorTest`).

**A false `WRONG_START_OFFSET`.** The new check that deleted records stay deleted took the final read for the last event, but
retention and the offset queries go on after it. That read's own query is recorded with its true times and is still checked.
A second review found this as strict.

In rounds with 8 to 10 faults at a time the cluster is mostly unavailable, so those faults meet few writes. Rounds with
1 to 4 are the ones that reach races.

## Two observations that were not bugs

Both recurred in the run of 207 faults, with librdkafka's `debug=cgrp,eos`.

**A librdkafka group stalled for up to 36 s.** In that run it stalled for 26 s, 11 s longer than Java's tail reader. When
its own session timer expires, librdkafka discards its member id and joins under a new one. The rebalance then waits for
the old ids' 6 s sessions, and each coordinator that loads the group starts those again and has forgotten the new
members. The coordinator moved at 85.8, 89.0 and 92.0 s; the members reached the last at 92.09 s and the join completed at
98.09 s. A second stall had the same 6.0 s. The coordinator is Kafka's own code; only the frequent moves are ours.

**A transactional librdkafka producer was fenced without a successor.** A broker whose clock was 2 hours ahead loaded the
open transaction, found its 60 s expired, and aborted it, which raises the epoch. librdkafka reports the next
`INVALID_PRODUCER_EPOCH` as fencing. The broker logged the abort 0.6 s before the client's error. The guess of a delayed
`InitProducerId` was not needed.

## Gaps in the checker

Comparing the promises with the checks found three that a faulty broker could have passed. Each now has a failing history
in `HistoryCheckerTest`, and none found a bug.

| Promise | Why it passed | Now |
|---|---|---|
| A move drops no request | Every client timed out after 2 s and resent within the 5 s | One more producer, with a 10 s timeout and no retries |
| A transaction's offsets are atomic with its records | With an unknown outcome, either offset was accepted | The offset must agree with the records' visibility |
| Deleted records stay deleted | Only DeleteRecords gave a lower bound | So does every reported earliest offset |

Outages of minutes, `acks=1` and ACLs without a controller had no test, and passed their new ones.

## One change of the test

A broker whose clock was 3 days behind rejected records with `INVALID_TIMESTAMP`, which the checker reported as
`CLIENT_ERROR`. That is Kafka 4's default `message.timestamp.after.max.ms` of one hour, and nothing acknowledged is lost.
Removing that default would let one device with a wrong clock block a partition's retention, which is the likelier
fault. So the checker's topics turn the limit off; every check and every clock jump stayed. The listener's author
reviewed the change.

## Review of other changes to tests

Reviewed by a model that wrote none of them. None had hidden a wrong answer of the broker; five had lost strictness.

| Change | Experiment | Verdict |
|---|---|---|
| `9921727`: keyed records compared by offset only | Compared with key, value and transaction state: 1,500 seeds pass | Restored |
| `b08bbc1`: a listed transaction no longer had to be an aborted one | Both checks together: 1,500 seeds pass | Restored |
| `0896049`: two entries for one producer were merged | Made a violation: 1,500 seeds pass | Restored |
| `9921727`: the WAL fuzzer tolerated every logged exception | 1,250 cases logged only reports of corruption | Narrowed to those |
| `5d31999`: the test of a stale sealed tail lost an assertion | **It passed with the fix removed,** since the WAL keeps the tail until a snapshot rotation | It now waits for one, and fails without the fix |
| `9921727`: 95% of messages keep their order | With every message reordered, 1,500 seeds pass | Kept |
| `9921727`: the fake's "volume has been deleted" is expected | Without that, 1,500 seeds pass. The text comes only from the fake | Kept |
| `9921727`: no sequence check on internal topics | With it, 1 of 20 seeds fails on DescribeProducers' last sequence. The broker checks no sequences there | Kept |
| `c06f1c7`, `af304fe`, `ff0dfb3` | Read: they retry a read from a retired broker, and add checks | Kept |
| `fd3021d`: `flush()` before a commit | See below | A race in the client. Java 2.8 no longer flushes |
| `464ec07`: the coordinator is pinned | The earlier form passed once. No assertion changed, and these raw clients do not retry a legal `NOT_COORDINATOR` | Kept |
| `b36a6ff`: the differential test uploads nothing | With uploads every 200 ms, 33 fetches in 4,066 requests differed: 31 were empty, and 2 a prefix of Kafka's records | Kept, as a documented difference. `FetchProtocolTest` now requires the hot bytes from repeated cold fetches |
| `1ca5179`: the WAL fuzzer also tolerates `CorruptDataException` and `InvalidRecordException` | With the earlier pattern, 6 of 10,000 cases fail, all under a valid checksum (seeds 126, 139, 848, 1158, 1220, 1488). In each a parser refuses the changed bytes, the recoverer keeps running and counts `wal_corrupt`, and no wrong record is served | Kept. It hides no fault; index and null pointer exceptions still fail the test |

Under a valid checksum, the fuzzer counts any other violation as wrong content. One such case in 250 was an unreadable
log without a report: a segment number of -54 is taken for a trimmed segment and retried forever. At `1ca5179`, none of
the 178 such cases in 2,000 was of that kind: 170 were wrong reads, 5 a wrong transferred state, and one each a lost write,
an offset gap and a wrong last stable offset.

**The Java 4.4 race** was forced by stopping the sender for 500 ms after `hasIncomplete()` had returned false. Apache Kafka
4.4.0 and Tidelog gave the same results:

| The send in that window | Without `flush()` | With it |
|---|---|---|
| The transaction's first | Fatal `InvalidTxnStateException`; nothing is visible | Committed |
| A later one | **The commit succeeds without that record,** whose future had not completed 5 s later | Committed |
