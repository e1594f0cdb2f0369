# The broker's core

## Problem

Release 0.1.0 had one lock for appends, Fetch copies, decompression, coordinators, metrics and heartbeats, and heap objects for
each partition in each segment. Any slow holder of the lock got the broker fenced, a long outage of the object store exhausted
the heap, and a broker used at most 1.7 cores.

Figures below are from virtual machines with 8 cores, of which the cluster had 4, with one broker, one controller and light
clients. Each is a single run, and the same build differs by up to 30% between machines, so only comparisons within a row
mean anything. [Benchmarks](../runs/benchmarks-before-0.4.0.md) has the repeated runs.

## Appends

| Design | What was measured |
|---|---|
| Network threads validate, and one log thread assigns offsets and copies each batch into its segment | Built and kept |
| Each network thread copies into a region of its own, and the log thread only assigns offsets | Measured only as a separate prototype without recovery, transactions, limits or a controller. It was not built into the product |

| Shape | Prototype, s/GB | 0.1.0 | First commit of the core | After the changes below |
|---|---|---|---|---|
| Fleet, 25 MB/s | 8.8 | 19.5 | 31 | About 21, with a profiler attached |
| Gateway, 16,000 requests/s | 32.6 | 71 | 83 | 62 to 64 |
| Fanout, 24,000 requests/s | | 78 | 99 | 70 to 76 |

The copy on the log thread is under 1% of the network threads' samples (`DataEntries.writeEntry`), so regions would save
little. They would need a second frame layout and a merge in recovery. The log thread is the first network thread, so a
lightly loaded broker has no hand-over at all.

**The new core is not cheaper than the old one.** It removed the failures and the limit of 1.7 cores, and lowered p99 on gateway
from 36 to 15 ms and on fanout from 78 to between 31 and 48 ms.

In three later alternating runs each, the prototype needed 6.3 to 6.7 s/GB on fleet, 25 to 27 on gateway and 57 to 58 on fanout.
The product needed 2.3 to 2.6, 1.5 to 2.0 and 1.2 to 1.4 times that.

## What remains against the prototype

Fleet at 75 MB/s on one broker, with random payloads and a profiler: 15.3 s/GB against 6.2.

| Item | s/GB |
|---|---|
| Network threads in the kernel; Fetch sends are 1.8 of it, and WAL writes 0.9 | 4.2 |
| Reading the index and copying batches for Fetch | 2.0 |
| Finding partitions and their subscribers, which are cache misses | 1.0 |
| The rest of the network threads, none above 0.4 | 4.5 |
| Upload: checksums, validation and sends | 2.5 |
| JIT compiler | 0.7 |
| Controller, half of it its own compiler | 0.6 |

The rows are from two samplers, and add up to slightly more than the total. The prototype needs one network thread for this
load and the product two. A second thread raises their sum by a third or more, because partition state and index entries move
between cores and each hand-over is a wake-up. The next experiment is to keep one partition's hot fields in one flat array,
instead of in `OwnedPartition`, `WalTail`, `PartitionState` and `BatchIndex.Chain`; see [flat-append.md](flat-append.md).

## Decisions

| Question | Decision |
|---|---|
| Where batches are indexed | One off-heap ring for all partitions, in which each entry links to its predecessor and to a skip entry. Its size follows the hot cache, not the partitions. Readers take no lock and validate afterwards. A concurrent test found that a skip link could be read while its target was overwritten, which the first version did not check |
| What a tail keeps for evicted segments | One packed run of about 6 bytes for each segment that it touches. With 13,333 partitions per broker, an outage then filled the whole WAL without a fence |
| Large batches in responses | From 16 KiB they are sent from the pinned segment. 4,000 consumers that stop reading hold no copy |
| How many threads | Live connections move, so that the mean utilization stays below 0.7. At 0.55, fleet at 25 MB/s already used two threads and cost 31 s/GB |
| Heartbeats | On a thread of their own, which stops sending if the log thread makes no progress for 10 s |
| Netty's pipeline | Plaintext connections read and write their socket directly after the first request |

These gained 5% or less, and were dropped: G1 with huge pages, Shenandoah, turning off Netty's bounds and access checks, and pinning
threads to cores.

## An overload that sustained itself

At 200 MB/s the new code fell to 77 MB/s with idle threads, where 0.1.0 carried 184. The first guesses were the volume's
lower IOPS limit and the heap's size; 16,000 IOPS changed nothing, and twice the memory gave 120 MB/s. The uploader sized its
objects and its compression time from the interval between flushes, but with a backlog that interval is the duration of the
previous flush. One late flush also pushed the next out of the hot cache, and rereading it from the volume was slower still.

| Step | Fleet, 200 MB/s offered | Bulk, 300 MB/s offered |
|---|---|---|
| 0.1.0 | 184 | 249 |
| Before | 78 | |
| A flush behind a backlog uses small, plain objects | 109 | 129 |
| The time budget comes from the rate of appends | 127 | 136 |
| The next flush's reads overlap the upload, and objects are smaller again | 132 | 315 |

The last two bulk runs used random payloads, and the others digits. Fleet at this rate saturates the four cores, which the
services share, and stays below 0.1.0. Segments that are reread go to the heap, and collecting them then costs a third of a core.

## Mistakes that others found

- A cold read outlives its request, and was keyed by offset alone. A `read_committed` Fetch could pick up the result of a
  `read_uncommitted` one on the same connection.
- Netty fires no `channelInactive` for a channel that closes between two loops, so its memory was never released.
- A frame of 64 MiB filled the RPC client's queue of 64 MiB. The test passed whenever the socket drained before the next write.
