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
Writes on the connection's loop took 0.5 to 0.9 ms, and overlapping ones in the pool 1.8 to 3.5 ms. [Holes in the file](#holes-in-the-volumes-file) were the cause.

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

## Holes in the volume's file

With the changes above, one broker still had a p99 of 22 to 26 ms and trough 26 to 30. A trace of the block device showed **no request above 2 ms** while the
`volume` stage had a p99 of 18 to 20 ms, so the wait was inside the guest. A write that fills a hole takes ext4's lock of the file exclusively, and holds it while it sleeps; every marker and state frame queues behind it.
That explanation fits the runs below, but the lock was not traced.

| Variant, one run of 15 s each | One broker: p99; `volume` p99 | Trough |
|---|---|---|
| Sparse files, while the device was traced | 22.8; 18 | 26.4; 20 |
| The same, with the object service's files in memory | 24.8; 19 | |
| The same, with `wal.commit.interval.us=4000`, which approximates one commit in a cycle | | 20.4; 16 |
| Files allocated at their creation | 16.9; 10 | 17.4; 10 |
| **32 MiB allocated ahead of a busy writer**, with short slices for a part of the run | 16.5; 9 | 16.8; 10 |

Only emulated volumes were sparse, so production volume services never had this wait. Allocating whole files would take 4 GiB for each spare volume of each test, and 256 GiB for an overflow WAL.
One commit in a cycle was not built: it raised `commit_wait` by 0.9 ms, and saved about 2% of trough's CPU, which is within the noise.
Writing frames of up to 1 MiB on the connection's loop, instead of 256 KiB, left the `volume` stage at 2.5 ms.

## Waiting for a core

On 8 cores that were a sixth busy, the network and volume threads of one broker still waited for a core for 200 ms in each second. The guest's scheduler packs threads onto few cores,
and a thread that wakes beside the compiler or an upload can wait until the next tick, which is 4 ms. A commit has about six wake-ups.
Variants rotated every 3 s inside the running processes, four times each. The figures are means of the per-second p99.

| Variant | One broker: p99; end to end | Wait, ms/s | Trough | Wait | 200,000 requests/s |
|---|---|---|---|---|---|
| Default | 16.5; 38.0 | 198 | 18.0; 37.0 | 441 | 15.5; 25.7 |
| **A slice of 0.1 ms for the network and volume threads** (`sched_setattr`) | 15.0; 36.4 | 159 | 13.8; 33.7 | 353 | 16.1; 27.2 |
| `SCHED_IDLE` for compilers, uploads and the object service | 15.7; 36.8 | 177 | | | |

The short slice costs those threads 0.5% more CPU on one broker, 4% on trough and 1% at 200,000 requests/s, where the cores are 70% busy and it gains nothing.
`SCHED_IDLE` would also stop compilation and uploads on a saturated host.

## 200,000 requests a second

One run had measured 46 ms, against 11 ms for an earlier commit, which looked like a regression. With 12 cores for the clients instead of 8, the same data path
had 17.8 ms, and 14.0 with the earlier run's 24 GiB of memory. The generator needs 5.7 cores at that rate. The commits were not compared directly.

## A moved shard of transactions

Decoding it held the log thread for [up to 0.8 s](cpu-roofline.md#transactions). A loader thread now does that. The log thread still copies the shard's bytes once, and restarts its open transactions.
Requests for the shard wait, and listings treat it like one that is moving. The remaining stall was not timed.

## Not fixed

- In a new process, the first flush, its commit and the first cold read each hold the log's thread for 10 to 40 ms (a busy machine), while it loads classes and runs deoptimized code.
- A flush's compressed extents are on the heap until they are sent, so a pause may have to copy them.
- A young collection pauses a broker for 4 to 12 ms every 3 to 25 s. On a host that must first back the touched pages, it took 35 to 98 ms.
