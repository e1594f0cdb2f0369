# The broker's collector and compiler options

## Problem

Release 0.3.0 chose ZGC [because G1 paused every second](data-path.md). The data path now allocates little, and producer state is outside the heap.
ZGC needs 8-byte references and load barriers, gets no huge pages unless the kernel allows them for shared memory, and wakes a thread 100 times a second.
Its soft limit of a quarter of the heap also made a broker with more live data collect continuously: 8 of 11 cores at 400,000 partitions. That limit is gone.

## Options

One broker, *fleet* at 25 MB/s, light clients and random payloads, before append was rebuilt. Eight variants ran side by side on 32 idle AMD EPYC cores,
two for each broker, three times with rotated cores. CPU is in ms/s during seconds 90 to 115. G1 and Serial had huge pages and 128 MiB for young objects.

| Variant | Network thread | Collector | Compiler | Compiler since the start, s | Acknowledgement p99.9, ms |
|---|---|---|---|---|---|
| ZGC | 255, 188, 184 | 4, 3, 3 | 22, 13, 12 | 22, 17, 15 | 21, 17, 16 |
| **G1** | **229, 179, 166** | 1, 0, 0 | 21, 20, 13 | 23, 18, 16 | 35, 16, 18 |
| G1, less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=9`) | 245, 192, 185 | 1, 0, 0 | 11, 7, 8 | 13, 11, 10 | 21, 17, 17 |
| The same, with a third of the optimizing compiler's thresholds | 241, 187, 177 | 1, 0, 0 | 13, 10, 11 | 15, 13, 13 | 28, 17, 17 |
| G1, least inlining (50 and 500) | 266, 206, 203 | 1, 1, 0 | 10, 7, 8 | 11, 9, 9 | 20, 18, 18 |
| G1, only the first compiler | 431, 342, 336 | 1, 1, 0 | 0, 0, 1 | 2, 1, 1 | 23, 17, 17 |
| Serial, less inlining | 247, 186, 179 | 2, 0, 0 | 9, 9, 8 | 13, 11, 11 | 54, 16, 17 |
| ZGC, less inlining | 278, 206, 201 | 4, 3, 3 | 15, 10, 8 | 14, 11, 11 | 21, 16, 17 |

After the rebuild, the network thread took 253 ms/s with G1 and 286 with ZGC on *fleet* (one pair, 3.7 cores of steal time), and 371 and 360 against 387 and 424 on *gateway*.
Lower thresholds with full inlining gained nothing there.

## Large heaps

These ran on a shared machine with about one core of steal time, so they overstate the pauses.

| Load, on two cores | G1's young pauses | Acknowledgement p99: G1; ZGC | Broker without the compiler, ms/s: G1; ZGC |
|---|---|---|---|
| *trough* at 10,000 requests/s with 90 consumers | 15 to 61 ms, every 11 s | 67 ms; not run | |
| 40,000 partitions, 10 MB/s; 110 MB/s allocated | 37 to 113 ms every 2.5 s, and up to 175 ms at the start | 112; 181 ms | 765; 1,056 |

A forced full collection of 112 MB of live data took 294 ms. At that rate, one of several GB outlasts the heartbeat timeout, and causes a takeover.
G1 starts one only when the heap is nearly exhausted, where ZGC would stall allocations instead. No heap above 2 GiB was tested.

## Decision

G1 with huge pages. It saves 9% of the network threads, and all roles now share one start-up cache. Serial is no faster, and collects old objects only in full pauses.
The cost is pauses on brokers with tens of thousands of partitions, for which [Operations](../../docs/guides/operations.md#a-brokers-garbage-collector) shows how to select ZGC.

The compiler kept its defaults. Less inlining saves 7 s once, and then costs 7% of the network threads for ever. [Its options were later tried one by one](cpu-roofline.md#the-compiler).

## Wrong guesses

- An initial heap of 160 MiB seemed enough for so little allocation. G1 then ran mixed collections of 7 to 32 ms every 5 s. A broker now starts with a quarter of its heap, at most 512 MiB.
- Promoting objects after one collection should have shortened the pauses of *trough*. One pair gave 31 to 36 ms on one thread against 35 to 51, which is within this machine's noise.
