# Tuning the new core

## Problem

[The new core](broker-core.md) needed over twice the CPU of a 1,000-line prototype without recovery, limits or controllers.
At 100,000 requests/s its p99 was 0.4 to 4.5 s, although its threads were half idle.

One machine's speed varied by 2x within minutes. Variants therefore ran **at the same time** on one guest with 8 vCPUs, so that
they shared the noise: fleet, 25 MB/s, one broker, 24 light producers. Figures are percent of a core.

## Each change alone

| Change | Result | Kept |
|---|---|---|
| A marker write before each acknowledgement, [for safety](fence-block.md) | Network thread 35.6 to 36.3; p50 +1.2 ms | Yes |
| A flush reads each header once, and prefetches batches (`1d536f1`) | Upload threads 3.7 to 1.7, 2.5 to 1.8, and at 75 MB/s 16.7 to 9.7 | Yes |
| A few tail consumers share one cycle (`009229d`) | Network thread 33.8 to 34.8, and 30.0 to 29.9: nothing alone | Yes, for the next row |
| Prefetching state and new batches in short loops (`f8249f9`) | 34.8 to 32.3, and 29.9 to 28.8 | Yes |
| A fixed layout for the volume service's calls (`67d6b9c`) | 32.9 to 30.8 | Yes |
| G1 with huge pages | 3 to 10% less on the network thread | No: its pauses grow with the heap |
| Shenandoah with huge pages | 36.3 to 33.9, but 2.5 more on other threads | No |
| Without Netty's bounds and access checks | 33.4 to 32.3 | No |
| Huge pages or a pre-touched heap with ZGC; TLS writes of 128 KiB | Within 3% | No |
| Less inlining; no tiered compilation | 7% and 9% worse | No |
| Cycles of 10 ms | 30.0 to 25.5, with an end-to-end p99 of 47 ms | No |
| One core for each network thread | Run-queue wait fell from about 5 to 2 | No: threads that they start would inherit the core |

I expected the prefetching to gain a fifth, since the profile's top frames were loads. It gained about 5%. Code that runs once
after each sleep is slow too: decoding one small response took 8 microseconds.

## High request rates

All requests in flight moved through reading, appending, writing and answering together, and each of a commit's three steps waited
for the log thread's pass over its sockets. `fd78423` gives the log a thread of its own from three threads on, submits every
256 KiB, and writes frames in parts of 512 KiB. These were measured only together. On disk, p99 at 100,000 requests/s fell from 408 to 68 ms.

The rest was the test machine's disk. `dd` had written 1 to 2 GB/s of zeros, so I first ruled it out, but under load a 4 KiB marker
took 4 ms at the median. With the services' files in memory that had been touched before, it took 0.7 ms and p99 was 15 to 18 ms.
The additional threads cost CPU: 26 to 31 s/GB, against 20 for 0.1.0 at ten times the p99, and 16.6 for the prototype.

## The second design for appends

In `572335f`, each network thread takes one lock for each submission, and appends while the batches are still in its cache.
The next commit reverts it. Three alternating runs each:

| Shape | Log thread: s/GB; p99, ms | Lock: s/GB; p99, ms |
|---|---|---|
| Fleet, 120 MB/s | 8.4, 8.8, 8.1; 29, 16, 35 | 8.9, 8.0, 8.4; 27, 23, 26 |
| Gateway, 68,000 requests/s | 26.0, 24.9, 24.2; 27, 26, 26 | 25.8, 25.9, 24.1; 38, 81, 27 |

The lock saves nothing, and a thread that loses its core while holding it delays all others. That variant copies under the lock;
copying after its release was not built.

## What remains against the prototype

Both ran at the same time under a sampling profiler.

| Item, percent of a core | Prototype | Tidelog |
|---|---|---|
| Kernel | 17.6 | 19.2 |
| Fetch: sessions, index, copy and notifications | 1.9 | 5.0 |
| Append: sequences, index, descriptors and copy | 0.6 | 3.7 |
| Parsing, validation and Produce responses | 0.9 | 2.9 |
| Upload | 1.1 | 2.1 |
| Confirmations | | 1.3 |
| Volume RPC, event loop and periodic work | 0.3 | About 5 |
| Compiler, collector, coordinators and unattributed | 2.0 | About 9.5 |
| Total | 24.4 | 48.7 |

A controller adds about 3, and a broker that follows another's WAL about 2. On the fleet benchmark the prototype needed 12.7, 9.0 and
10.4 s/GB, which is about a tenth of Kafka's, and the first version 25.9. The goal therefore leaves almost nothing beyond the
kernel's share. The prototype needed 4.7 to 5.1 s/GB for that load on one broker, 19 to 24 on gateway, and 37 and 42 on fanout.

A second series on the fleet benchmark had a busier host still: 24.4, 19.3 and 21.4 s/GB with a p99 of 203, 1,294 and 22 ms, against
21.2, 19.1 and 20.2 with 35, 614 and 33 for 0.1.0. The stock clients' p99 against the null server was 57 ms in one run. The best
single run, after 130 s of warm-up, had 19.6 s/GB and 19.6 ms.

When traffic tripled within 15 s, the whole run's p99 was 17.7, 21.0 and 15.0 ms, and the worst second's 114. After 5 s at twice
the sustainable load, p99 was under 40 ms in the second after the producers' queues were empty, in each of three runs.

## Not built

- A partition's hot fields in one flat array, and batch headers parsed once instead of through `ByteBuf` at each step.
- The log thread scans all partitions several times a second. That took 0.5 to 1 s with 450,000 on one broker.
- In the trough's shape, requests spend 5 ms in the broker but 19 to 47 ms in all, at the median. The rest was not traced.
