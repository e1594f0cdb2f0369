# Why *fleet* stays at 16 s/GB and 15 ms

## Problem

*Fleet* at 75 MB/s on three brokers must take at most 16.4 CPU s/GB, with a p99 of 20 ms, and 40 ms end to end, in seconds 30 to 90. The goals are 10, 14 and 30.
Nobody had timed it since the fixes of 0.5.0. The runs are from an idle KVM guest with 32 AMD EPYC vCPUs, with random values, and all were verified.

## Where the time goes

Commit `61296259`, with 8 cores for the cluster and 24 for stock Java clients. The first run was also the guest's first. The limits are from [the earlier profile](cpu-roofline.md).

| CPU, s/GB | First run | Second run | Limit |
|---|---|---|---|
| Network threads: kernel | 7.1 | 6.6 | 5.8 |
| Network threads: user space; uploads | 3.55; 0.89 | 3.66; 0.85 | 2.4 together |
| The brokers' compilers | 1.99 | 1.87 | 0 |
| Followers, planning of flushes, new cache segments | 1.09 | 0.52 | 0 |
| Other threads of the brokers | 1.2 | 1.0 | 0 |
| Three controllers | 1.18 | 1.10 | 0 |
| **Total** | **17.0** | **15.6** | **8.2** |
| p99; end to end, ms | 15.7; 36.4 | 15.0; 35.3 | 9 |
| Steal time, cores | 0.03 | 0.01 | |

A guest's first run pays about 1.1 s/GB more in the kernel, half of it in the thread that touches new cache segments. The likely cause is that the host must first back those pages.

| Stage of an acknowledgement, second run | Mean, ms | p99 |
|---|---|---|
| Linger and client: the median of 8.6 less the rest | 3.6 | |
| Wait for the cycle | 2.58 | Up to 5 |
| Validation, append and wait for the commit | 0.15 | 0.6 |
| Volume: two synchronous writes in turn | 2.07 | 6.5 |
| Response | 0.23 | 0.7 |

- **No queue forms at the volume.** `commit_wait` has a mean of 0.03 ms. Three brokers make 736 operations a second, of which 600 are their cycles' commits.
- **The slowest 1% are mostly not stalls.** 51 of 60 seconds had a p99 of 14 or 15 ms. It is the sum of a whole linger, a whole cycle and a slow write.
- **A tail consumer waits for up to three more cycles,** or 15 ms. The pass over 12 consumers and their own decoding take the remaining 5 ms of the difference, by estimate.
- **A network thread gets about three time slices in each cycle,** and two are needed: for the timer and for the volume.
- **The memory accounting of 0.5.0 is not visible.** In profiles of one and two brokers on a busy host, none of its methods was among the 70 largest in user space, which end at 0.08% of a broker.
  The largest are the copy into Fetch responses (3.4%) and the prefetch of producer entries (1.0%). The kernel's zeroing of socket pages has 4.1%.

## Options

### The compilers

They are the largest item above the limit that no client causes. Eight clusters ran side by side, each with one broker, 25 MB/s from light clients and files in memory,
on four cores that rotated between rounds. The figures are means of the broker's s/GB. One run has a standard deviation of about 0.35, so differences under 0.3 show nothing.

| Option | Runs | Broker | Network thread | Optimizing compiler | The same since the start, s |
|---|---|---|---|---|---|
| First series: defaults | 3 | 11.94 | 8.45 | 1.13 | 12.1 |
| No pruning of untaken branches (`PerMethodTrapLimit=0`) | 3 | 12.87 | 9.15 | 1.25 | 13.1 |
| S: no profiles of argument types (`TypeProfileLevel=0`, no speculation) | 3 | 11.70 | 8.26 | 1.07 | 11.7 |
| `InlineSmallCode=400` | 3 | 11.91 | 8.72 | 0.84 | 9.4 |
| `FreqInlineSize=120` | 3 | 11.77 | 8.57 | 0.90 | 9.3 |
| Lower thresholds of both tiers | 3 | 11.56 | 8.23 | 1.16 | 13.9 |
| L: no unrolling, unswitching or vectorization | 3 | 11.33 | 8.02 | 1.05 | 11.5 |
| B: no bounds or reference checks in Netty's buffers | 3 | 11.34 | 7.91 | 1.10 | 11.7 |
| Second series: defaults | 10 | 11.04 | 7.74 | 1.10 | 11.9 |
| L | 5 | 11.09 | 7.82 | 1.06 | 11.0 |
| L and S | 5 | 10.79 | 7.65 | 0.94 | 11.0 |
| L, S and `FreqInlineSize=150` | 5 | 10.76 | 7.70 | 0.86 | 9.3 |
| No reference checks | 5 | 10.52 | 7.32 | 1.06 | 11.8 |
| B | 5 | 10.90 | 7.66 | 1.05 | 11.3 |
| L, S and B | 5 | 10.65 | 7.59 | 0.95 | 10.6 |

**`FreqInlineSize=150` and `TypeProfileLevel=0` were chosen, and then removed:** the JVM refuses a start-up cache with another `TypeProfileLevel`, as `ArchiveTest` showed.
The benchmarks of `64672697` and the second full-size day ran with both. The first saves a fifth of a new broker's compilation, and the second about 0.1 s/GB, which is within the noise.
Netty's checks may cost 3%, but they stay: without them, a use after a release would send wrong bytes instead of failing. Lower thresholds only move the cost into the start.

### A phase for each broker

Cycles start at multiples of 5 ms of the monotonic clock, so the brokers of one host all write to its disk at once. A variant shifted each by its id times the golden ratio.
These runs have the full load, for seconds 30 to 60, in this order.

| Variant | CPU | `volume`: mean; p99 | p99; end to end | Steal |
|---|---|---|---|---|
| Phases and the two options; the guest's first run | 18.42 | 2.32; 8.8 | 16.8; 38.1 | 0.16 |
| Neither | 16.55 | 2.11; 6.8 | 15.2; 35.8 | 0.02 |
| Phases | 16.99 | 2.08; 7.0 | 15.5; 36.4 | 0.05 |
| **The two options** | **15.94** | 2.06; 6.6 | 14.9; 35.3 | 0.02 |
| Both | 16.22 | 1.90; 6.7 | 14.9; 35.6 | 0.01 |
| Neither | 16.56 | 2.09; 6.6 | 15.1; 35.6 | 0.02 |

The options gained 0.6 to 0.8 s/GB in this window, of which the compilers explain 0.2 to 0.4. Over seconds 30 to 90, [the final runs](../runs/benchmarks-0.5.0.md) show only 0.15 in the compilers, and no gain in the total.
The phases gain nothing and cost about 0.3, probably because a producer then wakes once for each broker. They were dropped.

### Shorter cycles, and memory

One run each, for seconds 30 to 70.

| Variant | CPU | Network threads | p99; end to end | Steal |
|---|---|---|---|---|
| Cycles of 4 ms | 16.22 | 10.79 | 14.1; 31.0 | 0.02 |
| `AlwaysPreTouch` and huge pages in all processes | 15.66 | 10.31 | 14.7; 34.8 | 0.01 |
| The services' files in memory | 17.16 | 10.38 | 14.5; 34.6 | 0.01 |

Cycles of 4 ms almost reach both goals of latency, and cost 0.5 s/GB, which is most of the margin to 16.4. The default stays 5 ms, because CPU within 20 and 40 ms is the figure that counts.

## What stands in the way

| Figure | Measured | Obstacle |
|---|---|---|
| 16.4 s/GB in every run | 16.0 to 16.8 | The host's speed varies by more than the margin. Longer cycles would save 0.5 s/GB for each ms, and raise the p99 |
| 10 s/GB | | The network threads' kernel time is 6.9 and the controllers take 1.2, which leaves 1.9 for what takes 8. No method of it has more than 3.4% of a broker |
| 14 ms | 14.5 to 15.7 | The shared disk: with three replicas in memory, the `volume` stage has a p99 of 2.4 instead of 6.5 ms, and the acknowledgement 13.1 |
| 30 ms end to end | 34.8 to 36.4 | The consumers' period of 20 ms, and the same disk: that run had 30.6. A period of 15 ms costs [about 3% of the network threads](fetch-path.md) |

## Wrong guesses

- That the brokers queue behind each other at the disk. The phases show that they do not.
- That recompilation is the compilers' main cost. It was a quarter of it on a busy host, and preventing it made the network thread 8% slower.
- That L and B each gain 5%, as the first series suggested. The second did not confirm it.
- That uploads saturate the disk when three replicas share it. Their p99 was 213 and 140 ms, but still 87 ms with the objects in memory: at a constant 276 MB/s, it was 24 to 222 ms
  in seconds 38 to 62, and 13 to 15 ms before and afterwards.
