# The remaining CPU of the data path

## Problem

After [append](flat-append.md), [Fetch](fetch-path.md) and [the network cycle](network-cycle.md) were rebuilt, *fleet* on three brokers needed 0.70 times the CPU
of release 0.3.0. The target is 0.6, or 13.7 s/GB; 0.55 on one broker; and 0.7 for *gateway*, *fanout* and *trough*.
**None of these targets was reached.** This page has the profile, the floor, and every attempt.

Unless noted, runs are from an idle KVM guest with 32 AMD EPYC vCPUs and loopback TCP, with random values of 1 KiB. All were verified.
CPU is in seconds per GB ingested, from `/proc`. Steal time was at most 0.14 cores.

## Profile and floor

*Fleet*, 75 MB/s, three brokers on 8 cores with their services, stock Java clients, files on disk, seconds 40 to 60, before the changes below. One run: 16.55 s/GB, p99 18.6 ms.
The stages are async-profiler's samples of the following 12 s. The floor is the sum of unit costs from microbenchmarks on another machine.

| Stage | s/GB | Floor | What the excess is |
|---|---|---|---|
| Produce: sends | 3.1 | | 12,400 a second, at 19 µs. 1.5 is the interrupt that wakes the client's idle core, and 0.85 the client's TCP input |
| Produce: receives and polls | 0.75 | | |
| Both | 3.85 | 2.2 | The wake-ups |
| Fetch: sends | 1.65 | 2.0 | None. 1,800 a second, of 125 KB |
| Volume: sends, replies and sleeps | 1.45 | 1.6 | None |
| Parse and validate | 0.6 | | |
| Append, frame checksum and confirmation | 1.3 | | |
| Produce responses; Fetch in user space | 0.4; 1.65 | | |
| Uploads | 1.0 | | |
| These five, against the copies and checksums alone | 4.95 | 2.4 | Cache misses. Apart from the copies, no method has more than about 2% of the network threads |
| Other work of the network threads | 0.4 | 0 | |
| Compilers | 1.9 | 0 | Warm-up, which fades over minutes |
| Three controllers | 1.0 | 0 | 300 wake-ups a second in cold code |
| Followers, and planning of flushes | 0.5 | 0 | |
| Offset commits and groups | 0.4 | 0 | 3,000 committed partitions a second, in Kafka's coordinator |
| Heartbeats, probes, volume reads; collector | 0.3; 0.1 | 0 | |
| **Total** | **16.55** | **8.2** | |

| Each second, in the three brokers | Count |
|---|---|
| `sendto`; `recvfrom`; `writev` | 14,228; 13,673; 739 |
| Polls; `epoll_ctl`; `futex`; `write` | 2,502; 203; 794; 95 |
| Packets; threads woken; timers started; page faults | 17,343; 8,075; 3,701; 403 |
| Time slices of the network threads | 1,819, or three for each cycle |

Each request has one receive and one send, and each cycle one write and four polls. No call is left to remove without a longer cycle.

**The same traffic costs the network thread 7.2 s/GB instead of 11.3** when one broker has light clients and the host has idle cores, and 8.7 to 9.2 with eight such clusters at once.
The floor of that work, without uploads, is about 7. The other 4 s/GB are therefore the wake-ups of 24 client threads, and caches and cores that 13 cores of Java clients share on the host.
Release 0.3.0 pays for those too, which limits the ratio.

What the floor omits is 4.2 s/GB of compilers, controllers, followers and coordinators. Reaching 13.7 would take half of that, or cycles of about 10 ms.

## The other shapes

Side by side with 0.3.0, with files in memory, seconds 30 to 50. One run each. The first three had the options of the third row of [the second table below](#the-compiler),
of which only one was kept, so the release may need 1 to 2% more. [The benchmarks page](../../docs/reference/benchmarks.md) has the release's own runs.

| Load | 0.3.0 | Now | Ratio | Network threads; their share in the kernel | Compiler; controllers | p99; end to end, ms: 0.3.0 | Now |
|---|---|---|---|---|---|---|---|
| *gateway*, 48,000 requests/s, three brokers | 43.0 | 35.1 | 0.82 | 25.9; 74% | 4.0; 1.8 | 14.4; 28.2 | 9.3; 28.0 |
| *fanout*, 24,000/s | 63.4 | 49.9 | 0.79 | 42.3; 73% | 2.4; 2.9 | 13.0; 35.1 | 11.5; 32.0 |
| *trough*, 32,000/s | 74.4 | 54.3 | 0.73 | 48.0; 70% | 1.5; 2.3 | 29.4; 47.6 | 16.1; 36.1 |
| *fleet* with TLS, 25 MB/s, one broker, seconds 25 to 37 | 31.6 | 26.5 | 0.84 | 17.6; 44% | 3.4; 3.1 | 21.8; 37.4 | 18.8; 36.9 |

On *gateway* the kernel alone takes 19.1 s/GB against 20.0 in 0.3.0, because both receive and answer each request with a call of its own. A ratio of 0.7 leaves 11 s/GB
for all else, which is now 16. *Fanout* leaves 13.5 for what takes 19, and *trough* 18.5 for 20.7. On those two, only fewer responses lower the kernel's share,
and holding records for 5 ms longer would take *trough* past 40 ms end to end.

## The compiler

The optimizing compiler needs 15 s of a broker's first minute. In any later window it compiles the methods whose count of calls reaches the threshold just then.
Their rates are spread evenly on a logarithmic scale, so **a different threshold only changes which methods those are.**

One broker, *fleet* at 25 MB/s from light clients, seconds 40 to 60. Six or eight variants ran side by side, twice with rotated cores.

| Variant | Optimizing compiler | Since the start, s | Network thread |
|---|---|---|---|
| Six clusters: defaults, three runs | 1.34, 1.46, 1.93 | | 7.4, 7.2, 7.5 |
| First tier after 16 calls instead of 200 | 1.85, 1.74 | | 7.1, 6.9 |
| The same, and the second after 1,000 instead of 5,000 | 1.55, 1.91 | | 6.8, 7.7 |
| The same after 100,000, one run | 1.90 | | 9.1 |
| 2,000 calls for the data path's packages, and 100,000 for others | 2.17, 3.08 | | 8.2, 8.3 |
| 10,000 and 100,000 | 4.25, 4.39 | | 8.5, 7.9 |
| Eight clusters: defaults | 1.66, 1.51 | 14.7, 15.3 | 8.7, 9.2 |
| **`InlineSmallCode=1000`** | **1.16, 1.39** | **11.7, 11.9** | **8.9, 9.0** |
| `FreqInlineSize=100` | 1.36, 1.08 | 8.9, 9.2 | 9.2, 9.4 |
| `FreqInlineSize=50` | 0.98, 1.06 | 6.6, 6.5 | 9.7, 10.0 |
| Larger methods inlined only in loops (`InlineFrequencyRatio=1.5`) | 0.80, 0.88 | 6.3, 6.5 | 10.2, 10.4 |
| `MaxInlineLevel=7` | 1.90, 2.06 | 14.7, 15.0 | 8.9, 9.4 |
| No inlining of 70 methods at the borders of stages | 1.64, 1.86 | 13.4, 13.4 | 8.5, 9.1 |
| Few loop optimizations | 1.09, 1.97 | 13.8, 14.4 | 9.0, 9.2 |

The earlier first tier also took the handlers, the coordinator and the heartbeats from 0.48 to 0.33 s/GB in the first round.
Only `InlineSmallCode` saves compilation without costing as much afterwards, where the cost would never end.

*Gateway* on one broker, seconds 25 to 47, two clusters of each variant in one round:

| Variant | Optimizing compiler | First compiler | Network thread | Brokers and controllers |
|---|---|---|---|---|
| Defaults | 4.00, 5.75 | 0.80, 0.81 | 23.1, 23.0 | 35.7, 37.3 |
| `InlineSmallCode=1000`, first tier after 32 calls | 4.35, 2.95 | 0.93, 0.97 | 23.8, 23.5 | 36.7, 35.2 |
| The same, and the second after 2,000 | 3.63, 3.88 | 1.06, 0.96 | 22.8, 23.2 | 34.5, 35.3 |
| The same after 1,000 | 4.58, 4.73 | 1.06, 1.16 | 24.0, 23.4 | 37.0, 36.9 |

The third row also raised a broker's CPU until it was ready from 12.7 and 11.1 s to 15.7 and 12.2 s, on a busy host; 1.1 s of that was the first compiler.
Lower thresholds thus move the cost out of the measured period and into each start, and save nothing.

**Only `InlineSmallCode=1000` was chosen.** It saves a fifth of the optimizing compiler's work: 3 s in a broker's first minute, and 0.3 s/GB or 2% in the benchmark's window.

A start-up cache with [recorded profiles](recorded-profiles.md) made brokers more expensive.

## Longer cycles, and affinity

One run of *fleet* as in the profile. The variants rotated every 3 s inside the running brokers, six times each. Latency is the mean of the per-second p99.

| Variant | Network threads | Migrations/s | Acknowledgement; end to end, ms |
|---|---|---|---|
| Cycles of 5 ms, consumers in every fourth | 11.05 | 304 | 16.8; 37.4 |
| 6 ms, every third | 10.54 | 269 | 17.5; 34.9 |
| 7 ms, every third | 10.15 | 263 | 18.5; 38.7 |
| 5 ms, and each thread bound to its core while it sleeps | 11.01 | 37 | 16.6; 36.8 |

**The default stays 5 ms.** Cycles of 7 ms would give a ratio of about 0.63, which still misses, and the worst quiet run's p99 would pass 20 ms.
With `network.pacing.max.ms` at 6 or 7, consumers now wait for three cycles instead of four, so that the setting gives the rows above. It used to add 4 to 9 ms end to end.
The shorter delay of many consumers at those settings was not timed.

## Transactions

`tidelog bench control --scenario transactions`, 500 a second on three brokers, side by side, one run of 15 s after 15 s of warm-up:

| | CPU, ms/s | Network threads | p50, ms | p99 |
|---|---|---|---|---|
| 0.3.0 | 1,652 | 783 | 12.8 | 32.7 |
| Now | 1,363 | 582 | 8.4 | 19.1 |

In a profile on a busy host, the coordinator's steps and its markers had a quarter of the network thread: about 0.3 ms for each transaction, while still being compiled.
That is 5% of each log thread at this rate, so the coordinator stays there.

Two of its steps do not yield, as in 0.3.0. A microbenchmark of their loops, on a busy host, took this much CPU time:

| Transactional ids | Loading a shard that has moved, ms: first time; later | Listing them |
|---|---|---|
| 10,000 | 365; 46 | 3 to 7 |
| 220,000, the default limit of one shard | 800; 220 | 13 to 22 |

A move of a large shard stalled every append of its new owner for that long. [A loader thread](slowest-requests.md#a-moved-shard-of-transactions) now decodes it.

## The controllers

A profile of three controllers beside one busy broker, in percent of their samples:

| Work | Share |
|---|---|
| Raft heartbeats, clock exchanges, brokers' heartbeats and their RPC | 35 |
| The mirror's heartbeats and checks, and the supervisor's ticks | 34 |
| Compilers | 16 |
| Ratis's own threads | 9 |
| Backups and the collector | 6 |

No removable step has more than 2%, which is 0.1% of *fleet*. Halving the heartbeats would save at most 2% of it, and slow elections and the detection of a live cluster. Nothing was changed.

The audit log first raised the controllers from 2.3 to 6.4 s/GB on *trough*. The light consumers' positions are committed by an admin client, so each commit was recorded as an operator's change.
[The audit log](audit-log.md) no longer records repeated commits.

## Why the targets are out of reach

| Load | Target, s/GB | Network threads' kernel time | Their user time; uploads | Left for compilers, controllers, followers and groups | Those take |
|---|---|---|---|---|---|
| *fleet*, three brokers | 13.3 | 6.9 | 4.0; 0.9 | 1.5 | 3.9 |
| *fleet*, one broker | 6.1 | 2.9 | 2.4; 0.8 | 0.0 | 2.2 |

Cycles that lengthen while the latency leaves room were not built. A fixed cycle of 7 ms, the most that they could choose, saved 7% of the network threads in one pair of runs,
and took the p99 from 17.8 to 19.5 ms and the end-to-end p99 from 38.9 to 40.2 (both runs with recorded profiles).

## What failed

| Attempt | Result |
|---|---|
| Reno instead of BBR, which starts a timer for each paced packet | *fleet* 7.17 and 7.19 against 7.18 and 7.48; *gateway* 22.5 against 22.8. Within the noise |
| Loading each consumer's changed entry ahead of its turn | On *trough*, alternating with every 16 responses on a busy host: 19.4 against 19.3 µs a response |
| Also loading its newest batch | 19.6 µs |
| Loading 32 connections ahead of their Produce responses | 21.2 against 21.2 µs |
| No sequential pass over the new batches before Fetch | 14.9 against 14.8 s/GB, on a busy host |

| Not built | Estimated gain | Why not |
|---|---|---|
| `vmsplice` for large responses | 0.4 s/GB on *fleet* | Each connection would need a buffer that stays unchanged until its client has read it |
| No events for a consumer whose reads are deferred | 2.5% on *trough* | A Metadata request behind its Fetch could wait for 250 ms during a takeover |
| Followers that decode descriptors only at a takeover | 0.3 s/GB | The takeover would replay up to 115,000 batches in the interpreter |
| No bounds or reference checks in Netty's buffers | Not estimated | They guard the parsing of untrusted input |

## Wrong guesses

- Binding each network thread to a core gave 9.55 against 10.4 s/GB in two consecutive runs, which looked like 8%. Rotating inside one run did not confirm it:
  bound only while they slept, the threads had an eighth of the migrations and the same cost. Permanent binding was not repeated. Consecutive runs of *fleet* differ by that much, so only rotation resolves a few percent.
- I expected a few large compilation units to dominate, and borders between stages to remove them. The ten largest were half of one window, but 70 borders saved only a tenth of the total.
- I expected the three groups' responses for the same partitions to be scattered over a pass. They are adjacent already, and encoding takes 20 to 60 of a response's 170 µs.
