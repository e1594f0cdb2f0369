# Resizing from 30 to 120 brokers

## Problem

Each direction moves 30,000 of 40,000 partitions and has 60 s. With simulated brokers and the volume service's real
limits, growing took 34 s and shrinking 1.1 s. Growth is bound by the cloud: 90 writers and their first standbys are 180
attach calls, at 50 plus 5 a second. Second standbys therefore come last, and partitions move once a WAL has one.

The first run with 120 real processes on one machine was far worse. 25,000 moves took 24 s, a write paused for 22 s, and
the bytes of one broker stayed 13% from the mean.

## What was wrong

| Finding | Change |
|---|---|
| The load was not light: 48,000 one-record requests a second need up to 96,000 synchronous writes from the one volume service that all brokers share here | The scenario's producers linger for 100 ms. The rate in bytes is the same |
| Every commit was sent to every broker | A broker hears of other brokers' moves at most once per millisecond per broker in the fleet. Its own roles, and changes of brokers and WALs, are sent at once |
| A profile showed that a source recomputed its backlog, in O(tails), on every update: 35 of its 87 samples in scheduled tasks | Only after an upload, and on the 250 ms tick |
| Rounds of 64 moves per broker made many small commits | 256. The source freezes only three transfers at a time, so the pause does not grow |
| A new owner's first reports cover a partial window, which lowered the estimates that the next plan used | Its first four reports are ignored |

These were measured only together. Shrinking then took 16 s, and the longest write pause was 5.9 s, while 90 JVMs
started on the same 32 cores.

## Two hot partitions on one broker

The bytes still stayed 17% from the mean, and the planner found nothing to do. With Zipf traffic and 120 brokers, one
partition of the busiest topic is 56% of a broker's mean. Two of them exceed it even when the broker's other partitions
are idle, and moving one to a broker at 100% makes the sum of squares worse. The simulated test had passed by the luck of
its first placement; a test with two such partitions on one broker stays at 20%.

| Option | Outcome |
|---|---|
| Swaps of one partition against a set | Not built: the search is quadratic |
| Placing everything anew, the largest first | Not built: it moves nearly every partition |
| A first pass that balances only the partitions above 10% of the mean, from brokers where they exceed 80% | Chosen. The ordinary passes then move small partitions out of the way |

That fixed the test, but the next run with 120 processes still showed 14%.

## The second attempt

On a machine without other jobs, one cycle of the same code gave 15% after 70 s, and write pauses of 7.2 s while the JVMs
started, 4.2 s during the moves and 22.7 s in the drain. The runs below sampled each role's CPU and traced slow batches.
Each row is one to three cycles, and the host took between 0.06 and 1.8 cores away, so small differences mean nothing.

### Balance

The 14% was not noise. Producers linger, so the hottest partition has 56% of a broker's bytes but 20 of its estimated 260
batches a second. The planner traded one against the other: bytes were 14 to 18% off and batches 20%.

| Change | Result |
|---|---|
| Weigh each rate by the square of its utilization, at least 0.2 | Real processes: bytes 9 to 13%, batches 30%. Kept, at that cost |
| A least weight of 0.1 | No clear gain |
| Plan sparse partitions with their mean. The guess was that the underestimated ones gather beside hot partitions | About 1 point: 6.9-8.1% to 5.8-7.0%. Kept |
| Hot partitions up to 60% of a broker, not 80% | 5.9-8.9% to 5.8-7.0%. Kept |
| Count partitions as hot from 4% | No gain |
| A margin of 1% or 0.5%, not 2% | 6.1-6.5% and 5.2-6.2%. Kept 1% |

Except in the first row, these are true rates in `SimulatedFleet` with Poisson arrivals, over three or four seeds. A window
of 10 s adds 1.6% of noise per broker, and so about 4 points to the worst of 120.

### Pauses

| Finding | Change | Result |
|---|---|---|
| Ninety JVMs start at once. Each is a scheduler autogroup, so the load generator got 0.2 cores of the 0.9 it needs | `scale` initializes one broker per five cores at a time | The pause while they start: 5-7 s to 0.4 s |
| Second standbys probably used up the attach API's burst | They wait 2 s after a required volume is created | With the row above, `scale` returns in 35 s, not 49 s |
| Three plans during the joins made 44,000 moves in 2,500 transfers | One plan after the joins, which prefers a source's existing targets | 31,000 moves in 900 transfers |
| A held request blocks its connection. A source paused some partitions all the time, so each of five pipelined requests waited for another pause | Three targets per round, then a gap | With the row above, the pause of the growth's moves: 7.1 s to 2.5-3.5 s |

### What remained

Ten cycles at 0db5db4 were worse than the three diagnostic ones: five paused for 5.5 to 6.4 s, and one for
35 s. The host took 0.6 to 1.1 cores away in them, against 0.1 to 0.3. They did not record which direction paused.

- The leader's thread was 80 to 90% busy during the moves. Building and encoding updates was 48 to 56% of its time, because
  each of 120 brokers hears of all 30,000 moves. A drain's commits took 0.5 s at the median and up to 2 s. Not tried:
  encoding the routes once for all brokers.
- In 3 of 16 drains, 25 to 120 brokers found their volumes stalled at about the same time and retired their WALs. The
  evacuations then paused writes for 6.8, 22.7 and 35 s. A drain writes up to 1.6 GB/s to the one disk, and the volume
  service syncs its state files under the lock of all volumes, which took up to 134 ms each. The trace of those syncs
  caught no stall, so this cause is not proven. Not tried: the object service on another disk.
- A new JVM's first handoff blocks its log for 0.2 to 0.4 s, most often in the first call of a record's `equals`.

## Two fleet-wide limits

| Finding | Change |
|---|---|
| In a drain of 90 brokers, paused partitions waited in the leader's queue | No source begins a round while 1,024 planned moves are in progress (`MoveQueue`) |
| A stall of most volumes has a common cause, and replacing every WAL outlasts it | At most 3 slow WALs, or a tenth of the fleet if that is more, are replaced at a time. A failed WAL does not wait (`WalTransitions`) |

The two were measured only together, in one series of ten cycles with the command in docs/guides/scaling.md. Each cell has the
best, the fifth best and the worst cycle.

| Figure | Before (0db5db4) | After (32b087d) |
|---|---|---|
| Growth: `scale` returns | 32, 35, 37 s | 33, 34, 36 s |
| Growth: balanced | 48, 52, 65 s | 47, 48, 66 s |
| At 120: partitions | 1.0, 1.3, 9.1% | 1.0, 1.1, 1.3% |
| At 120: bytes in | 7.3, 8.3, 9.7% | 6.0, 7.7, 9.5% |
| At 120: batches | 24, 27, 29% | 24, 26, 29% |
| Shrinking: `scale` returns | 10, 19, 48 s | 8, 11, 23 s |
| At 30: partitions | 0.6, 0.7, 1.0% | 0.6, 0.7, 1.0% |
| At 30: bytes in | 2.9, 3.9, 5.4% (9 cycles) | 3.1, 7.6, 9.3% |
| At 30: batches | 13, 15, 18% | 12, 15, 21% |
| Longest write pause | 2.9, 5.5, 35 s | 1.5, 1.8, 6.4 s |
| Longest consume pause | 3.4, 10, 46 s | 1.6, 2.3, 6.4 s |
| Cycles balanced at 120 within 60 s | 8 | 9 |
| Cycles without a write pause over 5 s | 4 | 9 |
| Cores that the host took away | 0.6 to 1.1 | 0.14 to 0.24 |

- The gain cannot all be credited to the limits. The series did not alternate, the second had a quieter host, and 13 other
  commits lie between them. The leader's thread was not profiled again, and the direction of each pause was not recorded.
- The common stall recurred once: all 120 brokers of the second cluster asked to retire their WALs within 30 s, in 247 log
  lines. That cluster's longest write pause was 6.4 s, against 6.8, 22.7 and 35 s in the earlier stalls. The other two
  clusters logged no stall.
- The bytes at 30 brokers are less even. The window now begins earlier after the drain starts, but the cause was not examined.

## Runs for release 0.1.0

### 30 to 120 brokers on one machine

Every process ran on one virtual machine with 32 AMD EPYC cores, 125 GiB and one disk, at commit 32b087d. The services had
their default delays and limits. The ten cycles used three clusters (`--runs` 4, 3 and 3). Every record was verified, and
no send failed. [At scale](../../docs/reference/scale.md) has a growth on separate machines.

```sh
tidelog optimize
tidelog failover-bench resize --dir DIR --runs 4 --brokers 30 --peak-brokers 120 -- --partitions 40000 --rate 48 --warmup 20
```

*Balanced* is the start of the first 10 s in which every broker's partitions and bytes in are within 10% of the mean. The
deviations are those of the worst broker in that window. The median is the fifth best cycle.

| Figure | Target | Best | Median | Worst of 10 | Met |
|---|---|---|---|---|---|
| Growth: `scale` returns | | 33 s | 34 s | 36 s | |
| Growth: balanced | 60 s | 47 s | 48 s | 66 s | In 9 cycles |
| At 120: partitions | 10% | 1.0% | 1.1% | 1.3% | Yes |
| At 120: bytes in | 10% | 6.0% | 7.7% | 9.5% | Yes |
| At 120: batches | 10% | 24% | 26% | 29% | No |
| Shrinking: `scale` returns | 60 s | 8 s | 11 s | 23 s | Yes |
| Shrinking: balanced | 60 s | 8 s | 11 s | 28 s | Yes |
| At 30: partitions | 10% | 0.6% | 0.7% | 1.0% | Yes |
| At 30: bytes in | 10% | 3.1% | 7.6% | 9.3% | Yes |
| At 30: batches | 10% | 12% | 15% | 21% | No |
| Longest write pause of a cycle | 5 s | 1.5 s | 1.8 s | 6.4 s | In 9 cycles |
| Longest consume pause of a cycle | | 1.6 s | 2.3 s | 6.4 s | |

| Limit | Bottleneck |
|---|---|
| Growth | 90 brokers need 180 attachments, which is 26 s at 50 plus 5 calls a second. The moves take about 12 s more, while 90 new JVMs compile their code on the same cores |
| Batches | A partition of the busiest topic is 56% of a broker's bytes at 120 brokers, but under 10% of its batches, so both cannot be even |
| Pauses of up to 4.7 s | All processes share the cores during the moves, and the leader's thread sends every move to every broker |
| The pause of 6.4 s | Once in that cluster, writes to the volumes of all 120 brokers exceeded `wal.stall.timeout.ms`. The likely cause is a drain's uploads, which go to the same disk as all the volumes |

### 400,000 partitions

```sh
tidelog failover-bench kill --dir DIR --runs 4 --brokers 9 --idle-partitions 400000 \
  --set cache.hot.bytes=67108864 --set wal.capacity.bytes=1073741824 -- --partitions 1000 --rate 1 --producers 2 --groups 1
```

Other jobs shared this 32-core machine, and the brokers used the G1 collector. The killed broker owns 500 partitions, and
the balancer is off. The machine's load varied more than the two rows differ.

| Partitions | Kill to all partitions writable: least, median and worst of 4 | Load average |
|---|---|---|
| 1,000 | 0.59, 0.92 and 2.25 s | 123 |
| 401,000 | 0.53, 0.60 and 1.20 s | 58 |

`BalancerTest` plans and completes a rebalancing of 400,000 partitions with simulated brokers, and takes over a broker
in the middle of it. The planner works in steps of 2,000 partitions, so a plan does not delay a takeover.

## Moving while brokers join

The 180 attachments take until second 35, and 30,000 moves after them took 12 s more. The balancer now plans with a placeholder for
each broker that has no WAL, and carries out only the moves to WALs that are still empty. docs/guides/scaling.md describes the machines.

| Step | Balanced at 120 |
|---|---|
| With placeholders, and 18 default JVMs starting on each 8 cores | Not within 58 s. The starting JVMs missed heartbeats, 17 were fenced, and the first plan waited until second 30 |
| The same without watchdogs and the optimizing compiler | 40, 41 and 41 s |
| Filling from all sources alike. The guess was that the last targets waited for the three sources with a surplus | 39 to 42 s in eight cycles, six of them at 40 s: at most 1 s better. In one cycle, the last plan came 2.3 s after the last WAL |

The pause of 500 ms was met for writes with 24 brokers, and missed with 120 on the same machines. Their CPUs were saturated, but a
limit in the controller was not ruled out. Consumers pause for over 1 s at either size, during the moves; the cause was not found.

Two side findings. Commits of all positions every 100 ms were 2 MB/s on one partition, four times a broker's share of this small load,
so the scenario no longer commits. And the fleet's total counted a moved partition twice until its source reported, which made the
autoscaler ask for seven brokers instead of six.

## On one machine at 24 MB/s

These cycles from 30 to 120 brokers and back had 32 AMD EPYC cores and disks in memory. No change aimed at the resize. An earlier cycle, at 6 MB/s, had paused writes for 1.09 s and consumers for 1.54 s.

```sh
tidelog failover-bench resize --dir /dev/shm/DIR --runs 1 --brokers 30 --peak-brokers 120 --set memory.bytes=4GiB --set cache.cold.bytes=32MiB \
  --set watchdog.enabled=false --set broker.warmup.max.ms=0 --set broker/jvm.options=-XX:TieredStopAtLevel=1 -- --partitions 40000 --rate 24 --duration 90
```

| Cluster, cycle | Balanced at 120; at 30 | Longest write pause | Longest consume pause | Steal time, cores |
|---|---|---|---|---|
| 1, 1 | 40; 14 s | 0.71 s | 0.95 s | 0.03 |
| 1, 2 | 47; 12 s | Not reported | Not reported | 0.03 |
| 2, 1 | 40; 16 s | 0.70 s | 0.995 s | 0.40 |

The second cycle failed its verification, because the brokers refused its group's commit of offsets. Only the start of the error was kept. The probable cause is the limit on stored offsets, since
each cycle adds a group with 40,000 of them, and the WALs have 256 MiB. That was not confirmed.
