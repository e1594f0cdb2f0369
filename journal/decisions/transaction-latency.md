# Latency of transactions and offset commits

**Problem.** On an idle 32-core machine a transaction cost a sixth of Kafka's CPU, but took 13.3 ms at the median against
7.6 ms, and an offset commit took 5.0 ms against 1.7 ms. Kafka answers from the memory of three brokers. We wait for a
confirmation, which is two volume writes, and under load the WAL starts one write per 2 ms. A transaction needs three
confirmations in sequence: its partitions at the coordinator, its records, and the decision. The floor is six writes of
at least 0.5 ms, plus the network hops.

| Option | Result |
|---|---|
| Paced commits (kept) | The figures above. Three runs agreed within 0.3 ms |
| Expedite coordinator batches, markers and a transaction's first batch, at one write per 250 us (commit `22799c2`, reverted) | Slower. Transactions 16.8 and 25.1 ms, offset commits 17.4, 19.9 and 121 ms, at 1.8 times the CPU. That host was also slower for Kafka (12 to 3,400 ms; 2.4 to 18 ms), and the brokers' network loop had changed in between. On a busy machine with one build, offset commits took 26 ms with it and 8.5 ms without |
| Expedite only when no write is in flight (not committed) | Three pairs on a busy machine: transactions 31, 2,853 and 46 ms with it, and 19, 66 and 23 ms without. Offset commits 6.2, 642 and 16 ms against 9.2, 15 and 10 ms. No gain shown |
| Append the records while the coordinator adds the partition | Not built. If the coordinator loses that record, the partition has a transaction that nobody ends |
| Carry a transaction's partitions over to the next one | Not built. A new coordinator could not tell an idle producer from one with an open transaction, and would fence it at the timeout |

The wrong guess was that a volume write takes a fixed 0.5 ms. The volume service syncs every write to one disk, so more
writes probably make each slower. The second variant deserves a run on an idle machine, or on real cloud volumes.

**A fatal `INVALID_TXN_STATE`.** It ended the run with the most stolen CPU time. Ten runs with contended cores or paused
processes did not repeat it. We suspected an early abort, and fixed two ways to get one: a forward jump of the wall
clock, and a timer that outlived its transaction. Neither was the cause. With a new log line, the client matrix hit it
on an overloaded machine: the coordinator had an EndTxn for an epoch without any partition, 2 ms after the previous
transaction completed, and the producer then aborted batches that were still incomplete. Java 4.4's sender calls
`nextRequest(accumulator.hasIncomplete())`. If it is descheduled between the two calls while the application sends and
commits, EndTxn overtakes the records. Before KIP-890, AddPartitionsToTxn came first and hid that. Accepting such a commit
would report success for records that are not in it, so we refuse it, and our clients call `flush()` first.

## Runs for release 0.1.0

`./tidelog bench control --bootstrap HOST:PORT --server-pids PID,...` runs against any Kafka cluster and verifies its
results. CPU is that of the brokers and controllers, without Tidelog's volume and object services. Kafka 4.4.0 does not
sync to disk.

**Commits.** Three brokers on an idle 32-core AMD EPYC machine, with default settings; Kafka with three replicas, tuned
socket buffers and `add.partitions.to.txn.retry.backoff.ms=1`. Open loop, 64 Java clients, ranges of three alternating
runs at commit `7d7bb80`, which precedes the brokers' network pacing and ZGC.

| Measure | Kafka | Tidelog |
|---|---|---|
| Transaction of four 1 KiB records, 500/s: p50 | 7.5-8.0 ms | 13.1-13.4 ms |
| p99 | 19-23 ms | 32-33 ms |
| CPU per transaction | 12.4-13.6 ms | 2.1-2.3 ms |
| One producer, back to back | 75-88/s | 66-73/s |
| Commit of 24 offsets, 5,000/s: p50 | 1.7-1.8 ms | 5.0-5.1 ms |
| p99 | 5.0-5.6 ms | 13-14 ms |
| CPU per commit | 1.2 ms | 0.30-0.33 ms |

Commits are cheaper than Kafka's, but slower. Each waits for two volume writes, which are `wal.commit.interval.us` apart
under load, and a transaction waits three times.

**1,500 topics with 40,000 partitions** (`--scenario topics`). One run with three brokers and one with six, Kafka with one
replica, on a 32-core machine that other work oversubscribed: only large ratios mean anything. Cells are elapsed time,
with CPU time in parentheses. Kafka's runs were stopped after 200 s, and its three brokers reached the limit of 20,000
open files each.

| Step | Kafka, 3 | Tidelog, 3 | Kafka, 6 | Tidelog, 6 |
|---|---|---|---|---|
| Create, until every partition answers ListOffsets | over 87 s (331 s) | 10.5 s (20 s) | 65 s (507 s) | 8.9 s (30 s) |
| Full Metadata on 1,000 connections at once, slowest of three rounds | 5.9 s (65 s) | 0.5 s (1.9 s) | 12.6 s (101 s) | 0.5 s (2.0 s) |
| Classic rebalance: 10 members join | 2.5 s (12 s) | 2.5 s (1.5 s) | Not finished | 2.1 s (3.1 s) |
| One member leaves | 1.8 s (8.7 s) | 2.3 s (0.7 s) | | 3.2 s (1.8 s) |
| KIP-848 rebalance, 200 ms heartbeats: 10 members join | Not finished | | | 7.0 s (6.0 s) |
| One member leaves | | | | 1.8 s (1.2 s) |

## With the fence block

A request for a loaded group no longer visits the log's thread before the coordinator; its gain was not measured alone. On a
virtual machine with 8 cores for three brokers and the clients, three runs at light load gave a p50 of 4.7, 8.2 and 5.4 ms for
an offset commit, and 13.6, 24.4 and 20.0 ms for a transaction. A plain acknowledgement takes at least 3.0 ms there, because a
confirmation is three sequential volume operations. So 2.5 and 7.5 ms need a shorter confirmation, not only a faster coordinator.
