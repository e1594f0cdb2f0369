# The slowest requests of a quiet run

## Problem

Without steal time, the acknowledgement p99 was 20 to 52 ms with 1,000 producers, and 28 ms at 75 MB/s on one broker. The `volume` stage had a p99
of 18 to 49 ms. Those runs shared a disk with a second cluster, so the cause was unknown.

All figures are from an idle guest with 32 AMD EPYC vCPUs unless they say otherwise, and each is one run.

## Locating it

| Load, alone on the disk | Services' files | Acknowledgement p99, ms | `volume` mean; p99 | Steal, cores |
|---|---|---|---|---|
| Fanout | Disk | 27.1 | 2.9; 27 | 0.01 |
| Fanout, at the same time | Memory | 9.5 | 1.2; 3 | 0.01 |
| Trough | Disk | 39.9 | 6.9; 46 | 0.01 |
| Gateway on three brokers, after the smaller rotation steps | Disk | 16.5 | 2.7; 14 | 0.01 |
| Fleet at 75 MB/s on one broker, light clients | Memory | 13.8 | 2.0; 5 | 0.24 |

**Wrong guess: a slow disk.** Synchronous writes of 512 KiB at 200 a second, beside 80 MB/s of other writes, had a p99 of 0.9 to 1.3 ms. Sparse and prewritten files
differed by 0.1 to 0.4 ms, and smaller chunks of the object service gained nothing. A probe of 4 KiB beside the trough run saw at most 6 ms in any second.

## A queue at the volume

A trace of the volume service (a busy machine) showed synchronous writes of about 1 ms, a marker after each frame, and many frames of 4 or 8 KiB. The broker sent up to
500 commits a second whatever the volume sustained, and allowed 16 unconfirmed ones. Above the volume's rate, every request therefore waits for 16 commits.

| Option | Outcome |
|---|---|
| Allow only four unconfirmed commits | Not built. On a distant volume, four would leave at once, and the next would wait for a whole round trip |
| Merge queued frames in the service | Not built. It would not help cloud disks, whose IOPS limit builds the same queue |
| **Wait one interval for each unconfirmed commit beyond the first** | Chosen. By calculation, it changes nothing up to a round trip of 4 ms, and spaces commits by about 5.5 ms at one of 20 ms |

With `volume.iops=150` and 2 MB/s, in two alternating pairs on a busy machine, the median fell from 129 and 128 ms to 43 and 43, and the p99 from 162 and 159 to 56 and 53.
Trough's p99 was then 25.5 and 29.6 ms without steal time, against 39.9 on another guest before. No run compared the two directly.

**The queue is shorter, but it remains.** A trace of trough showed 396 frames, 56 state frames and 398 markers a second, and a write in progress for 72% of the time.
Writes on the connection's loop took 0.5 to 0.9 ms, and overlapping ones in the pool 1.8 to 3.5 ms. The likely cause, not tested, is that ext4 locks a file exclusively
while a direct write fills a hole. The next steps are to allocate the emulator's files ahead of the writer, and to commit once in a cycle: a cycle of 5 ms needs only 200 frames a second.

## Rotations of the state ring

CPU samples of the log's thread showed 30 to 100 ms without a pause every 8.5 s on gateway (a busy machine). A rotation encoded about 150,000 producer entries in steps of
256 KiB, which took 4 ms each, and one ran in every cycle of 5 ms. A comment claimed "well under a millisecond". A step now ends after 24 KiB, once its
padding is under 1/32. That costs about five times as many volume writes during a rotation. Steps keep their old size while appends wait for the rotation.
Its gain was not measured by itself: gateway's 16.5 ms has this change and the disk to itself, and the earlier 20 to 26 ms had neither.

## Collector pauses

Beside a replay, G1 paused for 23 to 77 ms every 12 s (a busy machine). It copied the same 20 to 30 MB of long-lived objects in each of up to 15 collections.
Four variants ran side by side, with files in memory and rotated cores. Fleet had 40 MB/s, and fanout 14,000 requests/s.

| Collector | Fleet: CPU, s/GB | Longest pause, ms | p99.9, ms | Fanout: CPU | Longest pause |
|---|---|---|---|---|---|
| G1 | 10.2, 8.8 | 24, 21 | 18.2, 18.6 | 58.7, 52.4 | 4, 5 |
| G1, `MaxTenuringThreshold=1`, `AlwaysPreTouch`, `MetaspaceSize=256m` | 10.1, 8.7 | 6, 8 | 15.4, 15.4 | 63.3, 56.6 | 7, 9 |
| Shenandoah, compact heuristics | 11.4, 10.3 | Under 1.5 | 15.4, 15.0 | 66.7, 59.2 | Under 1.5 |
| Shenandoah, generational | 11.5, 10.9 | Under 1.5 | 15.1, 14.5 | 68.7, 62.6 | Under 1.5 |

Shenandoah costs 12 to 24% more CPU for the same p99, so brokers keep G1, with `MaxTenuringThreshold=1`. Fanout's CPU was 8% higher with the three options in both runs, mostly on the
network threads; the collector's own threads had under 0.3% of a core, and the cause was not found. `AlwaysPreTouch` was left out. It would make every idle broker's heap resident,
and replays had the same p99 with and without it (14.7 and 14.7 ms; 15.0 and 14.3).

## Not fixed

- In a new process, the first flush, its commit and the first cold read each hold the log's thread for 10 to 40 ms (a busy machine), while it loads classes and runs deoptimized code.
- A flush's compressed extents are on the heap until they are sent, so a pause may have to copy them.
- The final comparison lost its runs of gateway, fanout, long replays, TLS, replicas, librdkafka, JSON, zstd and transactions: they were in one step that exceeded its time limit twice
  and printed nothing. The repeated runs of Kafka and the other codecs never started.
