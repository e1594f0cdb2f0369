# Appends on flat rows, and packed descriptors

## Problem

On fleet at 75 MB/s, the way from a Produce request's bytes to its encoded response cost 3.0 s/GB of the network threads, without
system calls. Appending was 1.7 of that. Each batch had a pooled object with 25 fields, and requests of over 64 batches allocated new ones.
The log thread found the partition in a hash map twice, and followed `OwnedPartition`, `WalTail`, `PartitionState`, `ProducerTable` and
`ProducerEntries` after three prefetch passes. Each descriptor was 73 bytes, and was allocated five times on its way to the state ring.

Figures are async-profiler's samples in s/GB, on a shared 32-core Zen 5 machine with a load average of 30 to 50. One broker had light
clients and in-memory services, and every run was verified. They say nothing about latency. Pairs ran at the same time on two cores each, which were swapped for the second pair.

## What was built

| Change | Design |
|---|---|
| Commands | A request is one `long[]` with 64 bytes for each batch. Only a batch that is not regular gets a `ProduceEntry`, so the rules for sequences, retries and transactions did not change |
| Rows | The 22 words that an append and its confirmation change are in one array for all owned partitions. `PartitionState`, `WalTail` and the batch index read them there, so nothing has to be written back |
| Enabling | A row is disabled until an append through the objects finds no open transaction, undo record, keyed record or batch detail. A moved producer table, a view or a truncation disables it again. A needless call therefore costs one slower append |
| Confirmation | A commit has an array of slots and one of end offsets, and is reused |
| Packed descriptors | Eight words, each the XOR with the previous descriptor's and without leading zero bytes, as in a producer snapshot. The encoder has no branch on the data. One bit marks the form, so level 1 and level 2 share a reader |

## Commands and rows alone

Fleet, 50 MB/s, random payloads, one network thread; three pairs, `5cd22c00` against `ef84db6c`.

| Stage | Before | After |
|---|---|---|
| Parse and validate | 0.38, 0.32, 0.40 | 0.30, 0.33, 0.37 |
| Append | 1.44, 1.62, 1.45 | 0.71, 0.78, 0.79 |
| Frame checksum | 0.08, 0.12, 0.12 | 0.11, 0.07, 0.09 |
| Confirm | 0.27, 0.33, 0.30 | 0.15, 0.19, 0.20 |
| State records | 0.21, 0.19, 0.18 | 0.16, 0.15, 0.21 |
| Encode the response | 0.12, 0.17, 0.10 | 0.09, 0.10, 0.08 |
| **Sum** | **2.51, 2.75, 2.55** | **1.52, 1.62, 1.73** |
| The whole network thread, from `/proc` | 11.2, 11.9, 10.9 | 9.8, 10.5, 9.4 |

About 0.35 of the remaining append is the copy into cold memory, including the stores that wait behind it, and 0.15 is the one prefetch pass.

| Other load, one pair each | Sum before | Sum after | Why |
|---|---|---|---|
| Gateway, 25 MB/s, one thread | 5.49 | 5.27 | A request has one batch. Its validation follows a system call and runs with cold caches: 1.4 µs, against 0.2 µs in a request of 60 batches. Many batches were also their producer's first on the partition |
| The same after 75 s, default threads, `45d93780` against `03fd23fd` | 5.39 | 4.86 | Includes packing, and fewer objects for each request |
| Fleet, 25 MB/s, 1,333 partitions with 1,000 idle producers each | 4.56 | 3.21 | 0.60 of the gain is the new rule for rotations |
| Fleet, 12 MB/s, Java clients with lz4 | 4.48 | 4.03 | Inconclusive: the clients lacked CPU, and the whole network thread rose from 20.1 to 22.1 |
| Fleet with `LogAppendTime`, so no batch is regular | 2.63 | 2.72 | The same objects as before. Confirmation has since moved to the row |

## Packing alone

| Load | WAL bytes for each byte of values, before | After |
|---|---|---|
| Fleet, 75 MB/s | 1.17 | 1.12 |
| Gateway, 25 MB/s, 99 s | 1.24 | 1.21, with the new rule for rotations |

Kafka's batch headers, keys and the partition id are about 1.09 of fleet's figure. Gateway's first batches have sequence 0 and stay unpacked.
The network threads allocate about 9 MB/s at 75 MB/s, before the reused encoding buffer. Release 0.3.0 allocated 17 MB/s at 25 MB/s, on another machine.

A record still ends after 128 KiB of *unpacked* descriptors, because recovery scans the data ring from the last record. By packed size, it would scan 8 MB instead of 2.
A small state rotates after 8 MiB of unpacked descriptors for the same reason. A large one rotates after half its size in packed descriptors, so recovery
reads as many bytes as before and up to five times as many descriptors. The first version counted unpacked sizes there too, and snapshots stayed most of the state ring's traffic.
With 1.3 million entries at 25 MB/s, the new rule alone lowered the WAL from 1.37 to 1.25 bytes for each byte, and state records from 0.96 to 0.36 s/GB, in one pair.

## Options that were not kept

| Option | Result |
|---|---|
| Network threads copy each batch into the segment, and the log thread touches no record bytes | Not built. The log thread sends each frame, so it reads every byte anyway. At 150 MB/s on five threads it used 0.22 cores, of which the copy and the frame's checksum were 15%. That would move 0.07 cores at 300 MB/s, and save nothing with one thread. Reserving before the sequence check leaves holes in frames and lets one descheduled thread hold up a commit. Reserving after it adds two wake-ups to each cycle |
| Encode the response during parsing, with gaps for the offsets | Not built. Encoding afterwards costs 0.1 in all, and errors need a second encoder anyway |
| A validator on addresses instead of `ByteBuf` | Not built. Validation costs 0.17, half of it the checksum, and two validators of untrusted input would have to agree |
| No prefetch for irregular batches | Their append rose from 1.41 to 2.00, so they kept three passes over the objects |
| Load the segment's next cache lines before the copies | Append and checksum: 0.93 to 0.79, and 0.77 to 0.84. The loads take the time that the stores took |

## What the new positions of frames exposed

The recovery fuzzers choose blocks by seed, so packing changed their cases.

- A coordinator's whole batch in a descriptor was applied without its own checksum, and damage reached a decompressor. It is now verified.
- An idle broker described its last batches only after 5 s. Until then, a partition id that changed under a valid frame checksum lost a batch (J38). The test had avoided
  that case by its seeds. A batch is now described within a second.

## Ten times the producer entries

`bench/ProducerCapacity.java 10104 1333 10000 kill -9 PID`, on two brokers with `wal.capacity.bytes=16GiB` and `memory.bytes=12GiB`, one run each.
No limit had to change: the state may take 1/16 of the WAL. All 13.3 million retries got their first offsets from the one survivor.

| Build | Slowest producer after the kill |
|---|---|
| Followers decode the tables, and give up at their memory limit (load average 100) | 8.9 s |
| Followers keep them packed, `a8adc0e5` (load average 40) | 2.4 s |
