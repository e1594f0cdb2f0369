# Verifying every record at millions per second

**Problem.** The generator must verify every record by offset and checksum, over many processes that share nothing but
the cluster, without becoming the bottleneck. Kafka's Java clients need about 17 cores for 75 MB/s of the fleet shape.

## Verification

| Option | Outcome |
|---|---|
| Keep every acknowledgement, as the history checker does | Not built: 3 million records a second for 9 minutes are about 20 GB of offsets and checksums |
| A sequence number for each (producer, partition) in the value | Not built: it finds loss and duplicates, but not a record that changed its offset, and each consumer needs 1,000 counters for each partition |
| **A count and a sum of 64-bit hashes of (offset, checksum) for each partition** | 16 bytes for each partition. Sums commute, so processes add theirs up at the end, through a topic |

The sum says that a partition differs, not where. The history checker is the tool for that. `BenchmarkTest` runs against
null servers that shift offsets, reorder and duplicate, and expects each violation.

## Light clients

One run each of the fleet shape at 5 MB/s against the null server, after only 4 s of warm-up, on a busy machine:

| Client | Generator cores | Batches per Produce request | Records per batch |
|---|---|---|---|
| Java | 7.0 | 2.0 | 1.01 |
| Light | 1.6 | 1.4 | 1.00 |

A light producer visits only the partitions that have data. On a virtual machine, one process sent 50 MB/s and verified
150 MB/s with 1.0 to 1.5 cores.

## What failed

- **A growing heap.** On virtual machines a process stopped at 125 MB/s of fetches with any request size, while plain TCP
  carried 450 MB/s to the same machine. We first suspected the network, then the volume links. With
  `-Xms3g -XX:+AlwaysPreTouch` (and CUBIC, changed in the same run) it carried 225 MB/s. The first touch of a page is slow
  there, and ZGC kept taking new ones.
- **All groups of a partition in one process.** At 2 GB/s each partition of the busiest topic has 9.5 MB/s, so three groups
  put 28 MB/s on one link that carried about 30. Those consumers fell below the retention. Each group now reads a
  partition from a different process.
- **Barriers.** The replay's 50 processes spent 30 s in barriers that they did not need, and missed their phase. The last
  barrier of a run timed out in the 18 processes that had finished, and discarded their results. Both are gone.
- **Concurrent creation of the control topic** failed, because `TopicExistsException` arrived wrapped. No test had two
  processes; `SharedBenchTest` now does.
- **1,000 producers times 30 brokers** exceeded the limit of open files, and hung. The generator now refuses such a load.
