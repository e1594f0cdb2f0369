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

That fixed the test, but the next run with 120 processes still showed 14%. So this was at most one cause. The rest is not
understood: the figure is the worst of 120 sums of ten reports from brokers that were short of CPU, and may be partly noise.
