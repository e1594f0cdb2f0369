# Compression, checksums and shared reads

## Problem

Objects were half of the monthly bill, since one-record batches barely compress at the producer. A replay of all
partitions took 2,000 to 4,600 GETs per GB. A PUT had no checksum, so one inverted byte made a partition unreadable.

## Compression

Each extent is one zstd frame of unchanged batches. On the 16 samples of Loghub, with one line per batch, level 1 stores
0.09 to 0.20 bytes per byte. The generated JSON of `HistoryCosts` gives 0.075, which flatters: its field names repeat.

A block's position depends on the compressed sizes before it, so an object's compressed blocks wait on the heap. Two
objects are encoded at a time, with at most 64 MiB each.

Dictionaries of 16 KiB were trained on the first 1,000 lines of each sample and measured on the other 1,000:

| Extent size | 209 B | 1 KB | 4 KB | 21 KB | 210 KB |
|---|---|---|---|---|---|
| Without a dictionary | 0.86 | 0.41 | 0.24 | 0.17 | 0.14 |
| With one | 0.41 | 0.24 | 0.18 | 0.15 | 0.13 |

They were not adopted. They pay below about 20 KB, and such extents hold few of the bytes. They would also be copies of
records that erasure has to track, and one more read before a seek.

## Checksums

The first version gathered each batch three times: to validate it, to compute a checksum header, and to send it. Each
pass over cold 1 KB batches costs about 0.6 CPU seconds per GB. Validation now happens during the copy, and the CRC32C is
a trailer. A server that ignores the checksum would store the trailer's framing, so the first PUT uses headers with MD5,
and the client switches only after the server has echoed a CRC32C.

## GETs per GB of a replay

| Version | 333 partitions, uniform | 333, Zipf | 1,333, Zipf |
|---|---|---|---|
| Queued neighbors share a request | 1,221 | 863 | 797 |
| Prefetched blocks stay compressed | 366 | 521 | 645 |
| 12 flushes instead of 4, and finished readers give up their share of the cache | 131 | 322 | 440 |

Sharing alone gained little: 333 readers get 336 KB of read-ahead each, which is less than one extent, so their neighbors
were rarely queued together. For the same reason, incompressible data stays at 1,206. The last row is mostly the longer
run, which dilutes the two unprefetched reads at each partition's start.

## A wrong result of the sizing simulation

Its store never answered a read of a data object. The new trim of a first extent made one, so all jobs stopped after an
hour and the snapshot grew to 12.8 MB, while the short test still passed. That test now requires index updates at its end.

## Candidates, and partitions that advance together

Each reader now announces the extents within its share of the cache as *candidates*. A candidate takes no memory, and is read
only when a request for its neighbor starts. `ReplaySimulation` replays 48 flushes; the columns are GETs per GB, with index pages.

| Version | Compressible, 333 Zipf | 1,333 Zipf | Random, 333 uniform | 333 Zipf | 1,333 Zipf |
|---|---|---|---|---|---|
| Candidates, and a cache of 1 GiB | 184 | 254 | 164 | 257 | 366 |
| Partitions with equally many extents are neighbors | 62 | 148 | 164 | 184 | 239 |
| **A read ends at an object's boundary** | **60** | **116** | **164** | **181** | **227** |
| The same with a cache of 256 MiB | 150 | 242 | 748 | 297 | 445 |
| 110 flushes, without the boundary rule | 72 | 205 | 154 | 189 | 235 |
| 110 flushes, with it | 58 | 121 | 154 | 178 | 218 |

The boundary rule looked useless until the longer run: without it, neighbors of slightly different rates drift apart.
Delaying the readers that are ahead was not built, since it would tie independent consumers together. Merging more extents
would also help after a resize, but by calculation needs 3 to 4 more PUTs per GB, which breaks the budget.

## Flushes that stayed plain

On a running broker at 125 MB/s, JSON took 0.56 bytes per byte instead of 0.15, because the later objects of a flush started
after the compression deadline. It is now two thirds of the available time instead of one. With a WAL of 2 GiB at 100 MB/s, most flushes
also counted as a backlog, since one tick filled three segments; they stayed plain, in objects of 11 MB. The available time
now falls in proportion to the lateness. With both changes, 100 MB/s gives 0.146.
