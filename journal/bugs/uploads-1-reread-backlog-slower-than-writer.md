# uploads-1: A backlog outside the hot cache is uploaded more slowly than a fast writer fills it

**State:** open.

Once more than about 256 MiB of a WAL's backlog has left the hot cache, each flush reads 128 MiB from the volume, and takes about 0.66 s.
A broker that ingests more than those 200 MB/s never catches up: its WAL fills, and producers are held to that rate. Nothing is lost.

One broker on 8 cores of an idle machine, the fleet shape with light clients and random records, services in memory,
`volume.bytes.per.second=1000000000` and `volume.iops=16000`. The rate rose from 100 to 300 MB/s after 6 s, and seconds 16 to 50 were measured.
All runs were verified, with at most 0.01 cores of steal time.

| `memory.bytes` | Course | Acknowledgement p99 | Volume reads, MB/s |
|---|---|---|---|
| 6 GiB | About 210 MB/s for 12 s after the rise, for an unknown cause. It caught up by second 25, and the per-second p99 was then 11 to 17 ms | 6.4 s | 0.1 |
| 6 GiB | 300 MB/s until the WAL was full at second 21, then 200 MB/s to the end | 13.6 s | 205 |
| 24 GiB | 300 MB/s throughout, at 5.6 s/GB. End to end, the p99 was 51 ms | 16.1 ms | 0.1 |

The second run's trigger was not traced. A flush that was planned at 100 MB/s has objects of 128 MiB, which take 2.4 s on one connection, and
the cache has room for 1.7 s. A PUT that stalls until its timeout has the same effect.

A fix needs larger or overlapping flushes of reread segments, whose buffers are now on the heap, and more than one read at a time.
