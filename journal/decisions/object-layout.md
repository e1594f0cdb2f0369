# Flush size, small extents and the index

**Problem.** With 40,000 partitions and 3 GB/s, the budgets are 14 write requests per GB, 1.25 bytes written per byte,
1.1 bytes stored per live byte, a 32 MiB controller snapshot and two index reads per seek. Larger flushes, more
compaction and a deeper index each help one budget and cost another.

**Method.** `HistorySizing` runs the real classes on a simulated clock (docs/internals/history.md). Each alternative is a setting
of the shipped code, so every row can be repeated. The rows simulate one broker; sizes marked *fleet* are multiplied by
the broker count. "Data PUTs" leave out the index's requests, which belong to the cluster.

## Flush size

30-broker density (1,333 partitions, 33 MB/s), Zipf, 16 hours with retention of up to 12.

| `flush.bytes` | Data PUTs per GB | Written per byte | Mean extent |
|---|---|---|---|
| 64 MiB | 80.7 | 1.25 | 225 KB |
| 128 MiB | 40.6 | 1.20 | 327 KB |
| 256 MiB | 21.1 | 1.20 | 541 KB |
| **512 MiB** | **13.2** | **1.20** | **757 KB** |
| 1 GiB (cut to 1 GB by the 30 s interval) | 10.2 | 1.13 | 789 KB |

A flush writes one object for each of up to four retention classes, and a staged one, however small it is. So requests
fall almost in proportion to its size. 512 MiB is the smallest size within the budget. 1 GiB would double the hot cache,
which holds two flushes. A broker with a hot cache under 1 GiB, or a WAL under 2 GiB, flushes less and misses the budget.

## Small-extent threshold

The same runs, with 512 MiB flushes. The mean extent decides the GETs of a replay and the size of the index.

| `history.small.extent.bytes` | Zipf: data PUTs per GB, written per byte, mean extent | Uniform |
|---|---|---|
| 0 (no compaction) | 11.2, 1.00, 343 KB | 9.3, 1.00, 403 KB |
| 64 KiB | 13.8, 1.03, 379 KB | the same |
| **256 KiB** | **13.2, 1.20, 757 KB** | the same |
| 1 MiB | 13.2, 1.20, 757 KB | 13.0, 1.20, 419 KB |

- 64 KiB pays for the staged object in every flush and merges little: most quiet partitions have 50 to 200 KB in a flush.
- 1 MiB changes nothing for Zipf, because a flush stages at most a fifth of its bytes. For uniform traffic it rewrites
  that fifth to gain 4%.
- No compaction is within every budget at full load, and is cheaper than the choice. It loses on quiet partitions, whose
  replay needs one GET for every flush, and on an idle cluster, which would keep an object for every 30 s.

## Index layout

120-broker density, Zipf, 32 hours with retention of up to 24. Index writes are the cluster's. The rows marked † also
set `history.index.interval.ms` to an hour, and ‡ to a day.

| Layout | Snapshot, fleet | Root bytes written per partition-hour | Index writes per hour | Index reads per seek | Stored per live byte |
|---|---|---|---|---|---|
| Extents stay in the controller for a day ‡ | 3,500 MB | 0.7 KB | 26 | 2 | 1.92 |
| One flat page for each partition | 9.6 MB | 1,650 KB | 649 | 1 | 1.009 |
| Leaves of 2,048 extents | 10.0 MB | 587 KB | 679 | 2 | 1.010 |
| **Leaves of 256, fold at 24,576 extents** | **10.2 MB** | **79 KB** | **865** | **2** | **1.010** |
| Leaves of 16 | 10.0 MB | 44 KB | 1,176 | 2 | 1.010 |
| Fold four times as often † | 6.0 MB | 251 KB | 2,172 | 2 | 1.007 |
| Fold a quarter as often † | 30.4 MB | 19 KB | 311 | 2 | 1.046 |
| Extents of at most 256 KiB | 10.5 MB | 195 KB | 2,110 | 2 | 1.007 |
| Extents of at most 4 MiB | 8.9 MB | 54 KB | 537 | 2 | 1.010 |

- A flat page saves one read, but is rewritten whole at every fold. That cost grows with retention, and the page of the
  busiest partition would have 8 million entries after 7 days.
- Leaves of 16 write the fewest bytes at one day, but cost a third more index writes and twice the index reads (3,059
  an hour against 1,517), since retention inlines a leaf in nearly every job.
- 4 MiB extents are cheaper in every column. They were rejected because the extent is also the unit of caching: a replay
  of 333 partitions with 1 MiB fetches would need 1.3 GB of cold cache to read each byte once. That is arithmetic; it
  was not run.

## What the design document had differently

- It planned index objects for each time window. A seek by offset would first have to find the window, which needs either
  a third read or controller state that grows with retention. A root for each partition needs neither.
- It planned to locate offsets inside an extent with the object's footer, which is another read. Capping extents at 1 MiB
  and indexing each one makes the footer unnecessary for readers.
