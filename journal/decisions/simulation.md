# The deterministic simulation

## Problem

The log was written without ever running, and its failures need several faults within milliseconds of each other. The
fault test on real processes injects about one fault per second and cannot repeat a run.

## Choices

| Question | Options | Chosen |
|---|---|---|
| Where to cut | Whole brokers with the Kafka listener; or the `Log` interface | `Log`. The listener needs Netty loops and Kafka's coordinator has threads. The cost: handlers that misuse `Log` are left to the fault test |
| Consensus | Ratis; or an ideal log | An ideal log with leader changes, lost suffixes, snapshots and a stale supervisor. Ratis owns threads and a clock; `RaftMemberTest` and the model cover it |
| Oracle | Check a recorded history at the end; or a reference log checked after every event | The reference log. It stops at the event that breaks a promise, so the trace's last 30 lines explained every bug below |
| Fault timing | Random times; or also just after protocol steps | Both. A handoff lasts 5 ms of a 12 s run, so random times almost never hit one |
| Fault mix | Every fault in every run; or a random subset | A subset. With frequent kills no WAL lives long enough to wrap |
| WAL size | The minimum of 16 MiB; or less | 0.5 to 2 MiB, by rewriting the capacity in updates, so that a run of 400 batches wraps both rings |

A seed has about 15,000 events and took 55 to 150 ms of one thread on the shared machine, depending on its load. Its profile is flat (no method above 3%), so nothing was
optimized.

## Bugs found

The rate is from the run that found the bug.

| Bug | Rate | Fix | Regression test |
|---|---|---|---|
| **Acknowledged writes were lost.** Where a detach drops the reservation, the controller detached the recoverer before the old writer, whose confirming write then succeeded | 8 in 15,000 | Detach the writer's host first | `TakeoverTest.keepsAPausedWriterFencedUntilItsHostIsDetached`; `WITHOUT_DETACH_ORDER` |
| A standby kept a sealed tail that had been removed, and stopped when it recovered that WAL. A real cluster showed it at the same time | With the next, 16 in 2,000 | Brokers without a role get no tails | `TakeoverTest.recoversAWalWhoseSealedTail...` |
| A broker that lost two WALs in one update reconciled the second with the new view before closing it, and stopped | | Drop all lost WALs first | `WriterWalTest.closesTwoWals...`. The fix above hides it from the seeds, so the test delivers the new owner's update to the old one |
| A dead process's delayed open invalidated the recoverer's handle, which was never replaced. With no other standby the partitions stayed offline | Up to 3 in 2,000 | `ReopeningVolume` | `TakeoverTest.reopensAVolume...` |
| A segment that was trimmed and overwritten during its read was reported as corruption | 14 in 15,000 | A retriable error | `TailReadTest` |
| DescribeProducers showed no sequence after a retirement had undone five batches | 7 in 300 | Keep the last sequence | The fixed seeds |
| Fuzzing: a WAL that lacked a tail stopped each recoverer in turn | 1 in 44 damaged blocks | The WAL stays offline and is reported | `WalRecoveryFuzzTest` |
| Fuzzing: **damage to the last frame of a snapshot rotation looked like the ring's end**, and a partition that had never been uploaded came back empty | 1 in 219 | A further frame follows each rotation | `WalRecoveryFuzzTest` |
| Fuzzing: a negative batch size behind a valid checksum reached the uploader | 1 in 45 | Validate entry sizes | `WalRecoveryFuzzTest` |
| Fuzzing: a negative segment number behind a valid checksum was taken for a trimmed segment, and retried without a report | 1 in 250 | Reject it | `SegmentRunTest` |
| Review: a wrong record length or producer count behind a valid checksum could exhaust each recoverer's heap in turn | | Allocate only for bytes that were read | `StateRecordReaderTest`, `ProducerSnapshotTest` |

## What the simulation missed

The fault test on real processes found two bugs in classes that the simulation runs. Both were gaps in the oracle:

- An undone marker left its producer epoch behind. The state check tolerated a higher epoch, on the wrong guess that it is
  always harmless. It is now exact for transactional producers.
- A cold read listed an aborted transaction whose marker compaction had removed, so a consumer dropped committed records.
  The check compared sets of transactions, and no compacted topic had transactions. The reader now filters as a
  `read_committed` consumer does, and the compacted topic has a transactional producer.

Removing the epoch check from `FleetTable` failed none of 1,500 seeds at first. A stale handoff is also stopped by the
abort of its attempt, and `HistoryState` checks a flush again. Without both checks, harm still needs an orphan scan between
a flush's upload and its commit. That sequence is now a directed test, and accepting a stale commit is an invariant of its
own, which 30 of 1,500 seeds violate without the first check.

The first network reordered every message, so half of all appends were sequence errors and few batches were pipelined.
Now 95% of messages keep their order.

## Containing a corrupt WAL

An invariant violated by a recovered WAL halted each recoverer in turn: once, 8 of 12 brokers in 7 s. Checking for a missing
tail when the WAL became ready had removed only the cause that was known.

| Option | Result |
|---|---|
| Validate every field after recovery | Rejected. It covers only the invariants that someone lists, and not a later view |
| The controller stops assigning a WAL whose recoverers die | Rejected. It still costs several brokers, and cannot tell a bad WAL from unrelated crashes |
| An exception boundary around the recovered WAL | Chosen. It is sound only if the code behind it changes no other state, so the recoverer's code was first separated from the writer's |

The existing fuzzer could not show the halts: it ends a case at the first wrong record, before most of them. A second one
damages only the state ring and has no oracle for the damaged partitions. The old code halted in 4 of its 20,000 cases:
2 divisions by an empty offset range in the heartbeat's statistics, and 2 reads of an offset that no segment had. The new
code halts in none. An `OutOfMemoryError` still ends the process.

## A stalled volume that is not retired

The controller does not retire the last usable WAL for being slow, so on a lone broker Produce waited without limit.
Failing only the waiting tickets would be wrong: coordinators take a failed ticket to mean that the partition is closed, and
would reload without a batch that is confirmed later. Instead Produce honours its own `timeoutMs`, and after 20 s more the
write counts as failed, which is an existing path and also replaces the volume. The cost: after such a stall, a broker
without a controller does not resume until the controller returns.

## A reservation that a foreign detach drops

This stays an assumption. A write is checked only against the current reservation and carries no key, so once the
recoverer's reservation is gone, nothing distinguishes the old writer's confirming write from a legitimate one.

| Option | Why not |
|---|---|
| Confirm with an Acquire or a Report, which shows that the preempt removed the writer's registration | Closes it, but adds a reservation command to every group commit. Under load the confirming write is free, because it is the next frame |
| The same, only after a gap between writes | A lease: it depends on a clock |
| Detach the old writer before committing the end | Closes it, but adds the cloud's 1 to 4 s, and its hangs, to every takeover |
| An All Registrants reservation, with every standby registered | It lasts until the last registrant is detached, which narrows the case without closing it, and it lets every standby write |

## Models

The gate's model with 3 terms and an extra restart passed 7 GB without finishing, and so did ownership with 2 WALs,
3 attempts and 3 appends at 16 GB. Each is now checked in two smaller configurations. The ownership model had not found
the lost write above because it treated a fence as permanent: a model checks only the environment that its author imagined.

## A run for release 0.1.0

`simulation/run 0 100000 8` on commit 8d23409 found **no violation in 100,000 seeds**, with 1.56 billion events,
1.7 million faults and 44 million appended batches. It took 11 minutes on 8 cores.

| Path | Seeds | Occurrences |
|---|---:|---:|
| Takeover | 78,282 | 267,396 |
| Takeover by a later recoverer, at the committed end | 40,360 | 179,881 |
| A running writer is fenced | 23,275 | 31,682 |
| A write stalls | 46,931 | 218,056 |
| A write fails, and the WAL is retired | 43,680 | 170,339 |
| An append finds the WAL full | 29,825 | 5,382,497 |
| Snapshot rotation | 76,073 | 2,023,456 |
| Handoff submitted | 94,464 | 835,534 |
| Handoff abandoned by the source | 35,933 | 113,172 |
| Handoff aborted while frozen | 20,748 | 47,179 |
| Handoff refused by the target | 4,891 | 10,199 |
| Transferred state discarded | 28,761 | 150,948 |
| Handoff commit of a replaced holder | 3,348 | 4,189 |
| Flush commit of a replaced holder | 30,591 | 55,533 |
| Read from a tail outside the hot cache | 76,666 | 1,312,305 |
| Segment reread from a volume | 83,991 | 3,063,677 |
| Retry answered as a duplicate | 32,849 | 203,625 |
| Append of a replaced producer epoch | 10 | 17 |
| Compaction | 81,392 | 456,050 |
| Two index jobs conflict | 13,413 | 17,718 |
| Objects deleted | 85,471 | 312,808 |
| Drain completed | 23,491 | 38,842 |

No seed evicted producers, reported a corrupt WAL or retried a batch older than its producer's last five.

## The group coordinator

Kafka's coordinator blocks in two places: in each append, and after a topic's deletion. Virtual threads on the simulation's scheduler
would run both unchanged. They were rejected because a monitor that parallel runs share would resume one from a foreign thread.
Instead `CoordinatorThreads` lets an event call the log directly, and the simulation does not report deleted topics. So the wait for
WAL space and the deletion of offsets are left to the system tests.
