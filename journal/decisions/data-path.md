# The cost of the data path

## Problem

The fleet shape at 75 MB/s is 24,400 records a second on each of three brokers, nearly one per batch, each delivered three
times. A tenth of Kafka's CPU is about 10 s/GB, or 10 µs per record. The first complete version, `cfe96f0`, took 35 s/GB
with light clients on a busy machine. [Benchmarks](../runs/benchmarks-before-0.4.0.md) has it beside Kafka and the current version.

## Roofline

Unit costs are from profiles of the test machine, a KVM guest where a miss in L2 costs about 200 ns and a loopback send
also runs the receiver's TCP input and wakes its thread. Rates are per broker.

| Fleet, per GB ingested | Rate | Unit cost | s/GB |
|---|---|---|---|
| Sends of Produce responses | 3,700/s | 22 µs | 3.3 |
| Receives and polls | 4,400/s | 8 µs | 1.4 |
| Sends of Fetch responses | 81 MB/s | 0.6 s/GB | 1.9 |
| WAL writes and wake-ups | 340/s, 27 MB/s | 60 µs | 0.8 |
| Copies and checksums in user space, upload included | 5.3 passes | 0.15 to 0.2 s/GB | 0.9 |
| Sends of uploads | 1.25 passes | 0.5 s/GB | 0.6 |
| **Before any logic** | | | **8.9** |

The first guess was 3 s/GB, from the copies alone. It missed that a default Java producer sends a request to each broker
every 6 ms whatever the rate, so the count of system calls is the client's choice. For the gateway shape, one receive and
one send per record cost 20 µs of the measured 32 to 36. For bulk only the per-byte rows remain, about 3.5 s/GB.

## Attempts

Figures are s/GB of batch bytes for one broker. Variants ran on the three brokers of one cluster at the same time where
possible, because runs differ by 15% on these machines. Each is a single run.

| Change | Before | After | Kept |
|---|---|---|---|
| One network thread instead of two, unpaced: user time | 12.4 | 7.7 | Yes, for up to 100 connections |
| Poll every 3 ms (`34a06aa`): network thread | 16.9 | 13.4 | Replaced |
| Cycles of 8 ms, with the volume on a second epoll set (`c02ded5`), and the next two rows: network thread | 13.4 | 11.5 | Yes, at 6 ms |
| Prefetch loops before appends and reads: share of samples in those | 21.8% | 16.7% | Yes |
| Huge pages for heap and hot cache: user time | 6.1 | 5.6 | For the cache |
| Cycles of 12 instead of 8 ms: system time | 7.4 | 4.9 | No: misses the latency target |
| Netty's pooled allocator | 16.1 | 15.5 | No: within noise |
| ZGC instead of G1: user time plus collector | 4.6 | 4.8 | Yes, for latency |
| CUBIC instead of BBR: system time | 7.4 | 6.6 | No: it is the host's setting |

- **A second thread is expensive at this load.** It doubled the wake-ups, and partition state moved between two cores'
  caches. But one thread is 80% busy at 25,000 requests a second, and p99 was then 47 ms. Connections beyond the first 100
  therefore spread over all threads. Moving live connections by utilization would also cover few, very busy connections,
  and was not built.
- **Polling everything at a fixed interval** also delays the volume's replies, so an acknowledgement takes two to three
  intervals, and the interval cannot exceed 3 ms. Leaving the volume unpaced allows one long interval per acknowledgement
  at the same median latency, with one data write and one probe per cycle.
- **8 ms cycles** gave a p99 of 24 to 26 ms over a client floor of 12 ms, so the default is 6.
- **Cache misses, not instructions, are the user time.** A batch touches about 13 objects of its partition. A short loop that
  only loads them for all partitions of a request lets the misses overlap. Searching a partition's batches from the end,
  and a flag that spares the transaction maps, were not measured separately.
- **G1** paused for 5 to 30 ms every second on a busy machine, and 20 to 40 ms with 1.3 million producer entries. On an idle
  machine, the share of requests that spent over 10 ms in the broker was 3.8 to 5.4% with G1 and 1.5 to 2.3% with ZGC. A
  fixed young generation made G1's pauses longer. Generational Shenandoah used 2.3 s/GB more than ZGC outside the network thread.

## Wrong guesses

- Throughput sometimes fell to 35 MB/s for ten seconds while the brokers' own latency stayed at 9 ms. The guess was TCP
  or the volume. First touches of memory are slow on these guests, and the generator's heap kept growing. With a
  pre-touched heap, the p99 against a server that does nothing fell from 91 to 12 ms.
- At 200 MB/s a flush of four 128 MiB objects takes longer than the next flush takes to fill, and the backlog left the hot
  cache. Objects now shrink so that an upload takes half of the flush interval.

## Next

The kernel is 60% of the network thread. What remains is fewer responses, which costs latency; `io_uring` to submit a
cycle's sends at once; and a measurement across a real network, where the receiver's TCP input is not the broker's time.
