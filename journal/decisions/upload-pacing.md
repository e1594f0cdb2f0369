# Pacing and cost of uploads

## The problem

A flush sent two objects at a time at full speed, and compressed them on two threads. On six separate machines, a broker's output rose from
110 to 300 MB/s for 8 s of each flush, and its volume writes from 16 to 130 ms. With three brokers on four cores and compressible records, the
per-second p99 rose from 14 to 98 ms while they compressed. Starting a flush took the log thread for 2 to 7 ms.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who spaces the bytes? | A timer for each chunk of 128 KiB; or the kernel, with `SO_MAX_PACING_RATE` | The kernel. Timers would add about 290 wake-ups a second, or 0.5 s/GB by estimate. The upload thread woke 30 times a second both before and after |
| What is the schedule? | A fixed number of lanes; or an interval for each object in proportion to its bytes | Intervals. Lanes overrun the window when the objects do not divide evenly. A connection that is too slow overlaps with the next object by itself |
| And compression? | One thread instead of two; or steps | Steps of 2 MiB over the first half of the object's interval |
| A lower zstd level? | | No. Level 1 takes 4 s/GB of JSON, which costs far less than a week of the storage that it saves |
| A retired or recovered WAL? | No limit, as before; or a fixed rate | 96 MiB/s. A WAL is often retired for being slow, and a burst would slow its successor. The first version of this change had no limit |
| Planning on the log thread? | A faster loop; or a worker | A worker. A run list never overwrites its bytes, so the log thread copies each in constant time |

The objects and their sizes are as before, so the requests per GB are too. Records now stay in the WAL for up to 19 s longer, and a
recovered backlog of 2 GB takes 20 s.

## Latency

One broker, its controller and its services on two cores; one light group; 25 MB/s of JSON; 42 s after a warm-up of 25 s. The runs alternated, and all were
verified. The new build also has the rebuilt append and Fetch, which lower the median.

| Run | p50, ms | p99 | p99.9 | Steal, cores |
|---|---|---|---|---|
| New | 7.7 | 16.3 | 40 | 0.11 |
| 0.3.0 | 9.6 | 23.6 | 66 | 0.06 |
| New | 7.8 | 15.6 | 60 | 0.10 |
| 0.3.0 | 9.8 | 21.5 | 45 | 0.07 |
| New | 10.0 | 41.2 | 59 | 2.55 |
| 0.3.0 | 11.8 | 35.6 | 58 | 0.88 |

The p99 is 8 ms above the median instead of 12 to 14. The p99.9 did not improve, and the third pair shows only the host.

## CPU: no gain

Uploading 50 MB/s of random records took 1.37 to 1.48 s/GB in three runs, against 1.25 to 1.54 for 0.3.0.

| Stage, from one profile | s/GB |
|---|---|
| Gathering batches of 1.1 KB from the segments | 0.40 |
| The kernel's send, and the event loop | 0.30 |
| Finding each partition's batches | 0.19 |
| Three CRC32C passes: batch, block and request | 0.13 |
| Checks of each batch, and trailers | 0.19 |
| Samples for compression, and the layout | 0.12 |

Each byte is read from memory once. A microbenchmark gathered 480,000 batches of 333 partitions:

| Loads before 16 batches are copied | s/GB | With huge pages |
|---|---|---|
| None | 0.72 to 0.78 | 0.47 to 0.49 |
| The first and last byte of each, as before | 0.41 to 0.48 | 0.35 to 0.37 |
| Every line, one batch after another | 0.45 to 0.52 | |
| **Every line, across the batches** | **0.26 to 0.34** | **0.22 to 0.24** |

The last row lowered the gathering's share in a broker's profile by a third, but the total moved by less than the difference between runs.
Contiguous memory for each partition would remove the first and the third stage.

## Fast writers

The hot cache holds two flushes. A flush that ends after the next one is full therefore costs that one its first segments, which must be read
again. Such flushes had 128 MiB and reached about 200 MB/s, so a faster writer never left that state. The code before pacing did the same.
A flush now starts in the tick before it is full, and continues from the reread segments into the cached ones. That lets
it recover from a small loss only; [a larger one is an open bug](../bugs/uploads-1-reread-backlog-slower-than-writer.md).
