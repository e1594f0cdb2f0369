# Running the day on 120 brokers

**Problem.** Show the target on separate machines within 750 core-hours. The full fleet has 988 cores, so a minute costs
16 core-hours and the budget holds two runs of 18 minutes. The final run is [below](#the-final-run-for-release-010).

## Form

| Option | Outcome |
|---|---|
| A script that reaches every machine, such as by ssh | Rejected: it would tie the scenario to one way of managing machines |
| Stock clients as processes of the light generators' run | Rejected: each would consume a fiftieth of all bytes, and could not join a real group |
| **Parts that share a start time and a timetable; stock clients on topics of their own** | The owner of the machines performs six steps. The plot marks the faults that the controller saw, not the planned ones |

## The climb

| Step | Rate | Result |
|---|---|---|
| 12 brokers, one machine | 3 MB/s | A recoverer crashed on a stale sealed tail, and so did each next one: 8 brokers halted in 7 s. The bug was already fixed. A recovered WAL [no longer halts its recoverer](../decisions/simulation.md#containing-a-corrupt-wal) |
| 120 brokers, one machine at load 65 | 3 MB/s | Java and light records verified. The replay's lookup timed out, and one librdkafka producer had sends outstanding 40 s after the end (cause not found) |
| 12 brokers, 30 machines | 300 MB/s | All records verified, but the replay fell below the retention. Takeovers took 9.0 s and 25.9 s |
| 120 brokers, 252 machines | 2,000 MB/s | Takeovers took 2.1 s and 4.1 s. Consumers of hot partitions fell below the retention, and the replay missed its phase (load-generator.md). We lost the stock clients' result files |
| 120 brokers, 252 machines | 1,600 MB/s | All verified. Takeovers took 1.3 s and 1.5 s. Two drains took 77 s |

The last run also had a retention of 200 s instead of 122 s. Its light consumers lagged by up to 154 s, so it needed that.

## One slow link explains most failures

We expected the machines' total bandwidth to be the limit. It was not: 14 machines each received 450 MB/s. The disks took
0.2 ms for a write. The limit is one pair of machines, at 32 to 107 MB/s under load, and a WAL uses one pair. A broker whose
link is saturated acknowledges in 1 to 3 s, but no single write exceeds the stall timeout, so nothing retires its WAL. It
refuses handoffs by timing out, stays the emptiest broker, and is chosen again.

| Where | Change | Effect |
|---|---|---|
| Takeover | Avoid a target that failed for 30 s, and keep the recoverer while its targets are at fault | With smaller producer snapshots and a lower rate, 25.9 s became 4.1 s. Not measured separately |
| Drain | Avoid the same targets | `BalancerTest` timed out before, and drains within 10 s now. Not run on machines |

The balancer still does not move load away from a slow WAL. That, or striping a WAL over several links, is the next step
for the trough's p99 of 0.8 s.

## Other findings

- Volumes were placed by the hash of a token that ends in their number. With 30 service nodes that hash is nearly the digit
  sum, which gives one node about 10 of 120 volumes (computed before the run). They now go to the nodes in turn.
- Request rate, at 25 MB/s on each of 12 brokers; Java's p99 in single seconds beside each light load:

  | Light producers, linger, fetch interval | Java ack p50 | p99 |
  |---|---|---|
  | 200, 20 ms, 50 ms | 28 to 43 ms | 47 to 212 ms |
  | 200, 5 ms, 50 ms | 33 to 43 ms | 93 to 305 ms |
  | 1,000, 5 ms, 50 ms | 35 to 55 ms | 261 to 391 ms |
  | 1,000, 5 ms, none | 36 to 52 ms | 159 to 408 ms |

  All four held the byte rate. We kept 1,000 producers, for their state, and chose a linger of 100 ms.
- We suspected that parallel uploads cause the latency spikes. Per second, p99 did not follow the PUT count, so uploads
  were not paced.
- Deletion lags the retention by 100 s or more even with shortened intervals. At 2 GB/s and 122 s, 490 GB were stored.

## The final run for release 0.1.0

One run, of commit `9541743`. That commit lacks ZGC, several network loops, and drains that avoid a failing target.

| Measure | Target | Measured | Met |
|---|---|---|---|
| Records lost, moved, duplicated or reordered; failed sends; lost commits | 0 | 0 | yes |
| Peak in / out / replay | 3 / 9 / 3 GB/s | 1.6 / 4.8 / 1.6 GB/s | no |
| Acknowledgement p99 at the peak, Java | 20 ms | 85 ms, with a round trip of 20 ms at p99 | no |
| Broker CPU per GB, 120 brokers against 12 | within 20% | 30.2 s against 35.0 s | yes |
| Controller leader | under 1 core | 0.2 to 0.8; the new leader used 1.07 in the 20 s around its election | nearly |
| Growth from 30 to 120 | 60 s | 26 s from starting the processes to the last move | yes |
| Busiest broker's bytes at the peak | 10% over the mean | 21% | no |
| Shrinking from 99 to 30 | 60 s | 12 s for 67 brokers, 77 s for two | no |
| Power loss with 501 partitions and 2.2 GB not uploaded, while 20 brokers drain | writable in 1 s | 1.3 s after detection | no |
| Java's write pause after that loss, which resets no connection, and after a freeze | 3 s | 2.9 s and 2.6 s | yes |
| Java's longest write pause while growing and while shrinking | 0.5 s | 1.8 s and 3.2 s; 1.3 s in the trough without moves | no |
| Controller leader killed | no effect on clients | Java's longest write pause was 0.9 s, against 0.3 to 0.7 s under steady load | nearly |
| PUT requests per GB; bytes written per byte | 14; 1.25 | 13.0; 1.06 | yes |
| Bytes read per byte served from objects, with the lookups and without compaction | 1.2 | 1.3 | no |

- The two slow drains kept choosing one target whose volume link was saturated. Avoiding such a target
  is tested in simulation, and was not run on these machines.
- librdkafka was version 2.0.2, which [waits for an unresponsive broker](../../docs/internals/failover.md). It paused for the 20 s of the
  freeze, and one of its records waited 61 s.
- The replay's lookups by timestamp, in 37,334 partitions at once, took 8 to 12 s. It then held its rate for 40 s.
  About a third of its bytes came from the brokers' hot caches.
- The run is too short for the budgets of the index and of stored bytes. [History](../../docs/internals/history.md) has them from a simulation.

### Summary

Three groups each read all 632 million records. Light producers lingered for 100 ms, and the retention was 200 s.

![Throughput, acknowledgement p99 and broker count over the run of 0.1.0, with its faults](fleet-scenario-timeline.svg)

| Measure | Release 0.1.0 |
|---|---|
| Records lost, moved, duplicated or reordered; failed sends; lost commits | 0 |
| Peak traffic | 1.6 GB/s in, 4.8 GB/s out and 1.6 GB/s of replay |
| Acknowledgement p99 of Java producers | 85 ms at the peak, and 0.8 to 1.0 s with about 30 brokers |
| Broker CPU per GB | 30.2 s with 120 brokers, and 35.0 s with 12 |
| Growth from 30 to 120 brokers | 26 s from starting the processes to the last move |
| Shrinking from 99 to 30 brokers | 12 s for 67 brokers, and 77 s for two |
| Longest write pause of Java producers while growing, and while shrinking | 1.8 s and 3.2 s |
| Power loss of a broker with 501 partitions and a backlog of 2.2 GB, while 20 others drain | Writable 1.3 s after detection. Java producers paused for 2.9 s |
| PUT requests per GB, and bytes written per byte | 13.0 and 1.06 |

### By phase

| Phase | Brokers | In / out MB/s | Broker CPU s/GB | Round trip p50 / p99 ms | Java ack p50 / p99 ms | Java end-to-end p99 ms | librdkafka ack p50 / p99 ms |
|---|---|---|---|---|---|---|---|
| Trough | 30 | 537 / 1,612 | 35 | 4.1 / 40 | 32 / 758 | 778 | 32 / 5,210 |
| Growth | 30 to 120 | 968 / 2,892 | 64 | 2.6 / 19 | 22 / 664 | 684 | 21 / 1,376 |
| Peak | 120 | 1,604 / 4,793 | 30 | 2.6 / 20 | 23 / 85 | 90 | 22 / 84 |
| Replay | 120 | 1,603 / 4,738 | 39 | 3.0 / 20 | 24 / 96 | 102 | 24 / 102 |
| Backlog | 120 | 1,605 / 4,803 | 27 | 2.9 / 14 | 23 / 81 | 86 | 23 / 88 |
| Drain, power loss | 120 to 99 | 1,604 / 4,842 | 28 | 3.0 / 19 | 25 / 461 | 471 | 30 / 277 |
| Freeze | 99 | 1,605 / 4,822 | 26 | 2.8 / 29 | 25 / 274 | 270 | 28 / 4,751 |
| Controller loss | 99 | 1,603 / 4,794 | 26 | 2.9 / 22 | 25 / 209 | 216 | 25 / 188 |
| Shrinking | 99 to 32 | 584 / 1,822 | 47 | 3.0 / 27 | 32 / 1,294 | 1,311 | 32 / 3,490 |
| Trough again | 32 | 537 / 1,660 | 34 | 3.7 / 26 | 38 / 1,020 | 1,040 | 38 / 5,964 |

The round trip is a TCP handshake with a random broker, during that phase. An acknowledgement takes the linger of 5 ms
and three round trips: one to the broker and two to its volume. The trough is slower than the peak: each broker
carries 18 MB/s there instead of 13, with 1,333 partitions. librdkafka sends one partition per request with five in flight, so it queues behind
a slow broker. Some light consumers lagged by up to 154 s (p99 of a phase), and all caught up.

### The machines

| Role | Machines × cores |
|---|---|
| Brokers; controllers | 120 × 4; 3 × 3 |
| Volume services; object services | 30 × 3; 46 × 2 |
| Light generators; Java clients; librdkafka clients; operator | 50 × 6; 1 × 8; 1 × 6; 1 × 3 |

They are shared AMD EPYC machines whose traffic passes through user-space tunnels, which took over a core on a busy broker.
Their speed varies by up to a factor of two. The kernels used CUBIC and 1 MiB of initial receive buffer.

Each broker writes its WAL over one link, and **that link limits the rate**:

| Measurement | Result |
|---|---|
| Plain TCP from each of 120 broker machines to a volume machine, beside plain TCP at the clients' rates for 3 GB/s | 32 MB/s at the slowest link, 38 at p10, 46 at the median |
| What a WAL needs at 3 GB/s, from 1.35 bytes per byte of values, measured with an earlier, larger producer snapshot | 34 MB/s at the peak, 45 MB/s in the trough |
| The same day with 120 brokers at 2 GB/s | Ingest held. Seven WALs were retired for stalled writes. Consumers of the hottest partitions fell below the retention, so verification failed |
| The same day with 12 brokers at the full 25 MB/s each | Ingest and delivery held, and every record was verified. Two WALs were too slow to accept handoffs, and Java's p99 was 1.4 s at the peak |
| Java clients alone, at 2 MB/s on 12 brokers | p50 15 ms; p99 20 to 36 ms in most seconds |

### Load and settings

- 1,000 light producers write 1 KiB records to 1,400 topics with Zipf popularity. To fit the tunnels' packet rate they
  linger for 100 ms, and their consumers fetch at most every 50 ms. A broker therefore gets 5,700 Produce requests a
  second, not the target's 25,000. They commit in 150 groups without members, not in 500 groups with 5,000.
- Java and librdkafka each write 2 MB/s to 50 topics of their own, on the same brokers, and read them in three groups.
- Retention is 200 s. So that deletion runs, `history.index.interval.ms` is 30000, `history.compaction.interval.ms` is
  60000 and `history.delete.delay.ms` is 15000. All other limits, and the services' delays, are the defaults.
- The 12-broker CPU figure is from the peak phase of the same build, at the same bytes and Produce requests per broker.
  It had 2.7 times as many Fetch responses per broker.
