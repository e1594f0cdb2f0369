# Figures of the history and of object store outages

These runs preceded release 0.4.0. The manual has their summary.

## Object store outages

```sh
./tidelog up --detach --dir /dev/shm/outage --port 11000 --brokers 1 --controllers 1
bench/object-outage.sh /dev/shm/outage 11000 900 400 --rate 25 --groups 1 --payload random
bench/object-outage.sh /dev/shm/outage 11000 180 90 --rate 33 --client light --partitions 1333 --payload random
```

Each load ran once, on a new cluster with one broker and one volume in memory. Every record was verified as it was consumed, and again in a replay.

| | 15 minutes at 25 MB/s, 333 partitions | 3 minutes at 33 MB/s, 1,333 partitions |
|---|---|---|
| Machine | 32 cores, overloaded by other work | 5 cores for the cluster and 5 for the clients; 0.24 of steal time |
| Largest backlog | 24 GB | 7.1 GB |
| Resident memory before the replay | 2.2 GB in the outage, then up to 2.6 | 2.3 GB, then up to 2.7 |
| Time to catch up | 6 minutes | About 80 s |
| Acknowledgement p99 meanwhile | 72 ms, which shows the other work | 17.7 ms |
| Slowest acknowledgement | 185 ms in the outage, 336 ms after it | 66 ms after it |
| Volumes on disk | 34 GB at most, and 0.8 GB afterwards | Not recorded |

## Method

One broker with `memory.bytes=7700000000` has 4 cores of a KVM guest with 8 AMD EPYC vCPUs. The services and the light clients have the
other 4. The services keep their files in memory and add their default delays. Small thresholds put nearly every extent
in a leaf page of the index, as in a history of hours, although these histories have only 7 to 11 GB in 1,333 partitions.

```sh
./tidelog up --dir DIR --port 15000 --brokers 1 --controllers 1 --detach --set 'broker/launch.prefix=taskset -c 0-3' \
  --set history.index.fold.extent.count=128 --set history.index.page.extent.count=4
bench/history-replay.sh DIR 15000 old fill --payload json --partitions 1333 --rate 100 --duration 70
LIVE_CPUS=4,5 LIVE_OPTIONS='--client light --payload json' taskset -c 6,7 \
  bench/history-replay.sh DIR 15000 old restart,live:idle,live:replay,live:lookups,replay,serial --partitions 1333 --client light
```

The figures for random records, erasure, CPU time and the speed of key compaction are from a second, slower guest of the same size.

## Producers beside a replay

The live load is the `fleet` shape at 25 MB/s. These runs had a guest with 32 vCPUs, default memory and no steal time. The step `index` first wrote 645,000 extents,
as many as six hours of that load, and `fill` then 4.6 GB in 333 partitions. Each p99 covers 21 s.

| Acknowledgement p99, ms | Random bytes | JSON |
|---|---|---|
| Without a replay | 12.7, 11.8 | 12.4, 11.8 |
| The start of a restarted broker's first replay, from a timestamp at `--rate 25` | 15.0, 14.3 | 14.7, 14.7 |
| A later replay of all 4.6 GB, without a limit | 13.2, at 241 MB/s | 13.4, at 364 MB/s |

**The start of a first replay adds 2.3 to 2.9 ms, which misses the goal of 2 ms.** A later one added 1.4 and 1.6 ms. No replay at 25 MB/s ran for long enough to exceed the caches.
In every run, the hot cache served all of the tail consumers' bytes. The broker of the JSON runs also had `-XX:+AlwaysPreTouch`.

## Replays and lookups without producers

| Measure | JSON | Random bytes |
|---|---|---|
| Replay of all partitions, MB/s | 545, 546, 549 | 429, 585, 513, 340, 424, 364 |
| The same on a restarted broker while its only controller is paused | 464 | |
| One timestamp in 1,333 partitions, s | 0.6, 0.7, 0.5, 0.5, 0.4 | 1.8, 0.9, 1.6, 0.6, 0.6 |
| The same with one request for each partition, s | 3.4 | |

A broker's first lookup is its slowest, because that code is not compiled yet. Beside producers it took 1.9 and 2.1 s.

## Requests of a replay

On the running broker, a replay of JSON took about 1,000 GETs to find its start, then 152 per GB, and read 1.01 bytes per stored byte.
Random bytes took 305, 289 and 341 per GB after the start, with an eighth of the bytes still in the hot cache.

`bench/history-sizing.sh --payloads` simulates replays of 48 flushes with the real code, and counts the reads of index pages too.
After a resize, a broker has only some of the partitions that share an object, so fewer neighbors share a request.

| GETs per GB | Without a resize | With 3/4 of the writer's partitions | With 1/4 |
|---|---|---|---|
| Compressible, 333 partitions, uniform and Zipf | 58, 60 | 170, 154 | 480, 668 |
| Compressible, 1,333 | 99, 116 | 591, 231 | 1,936, 420 |
| Random bytes, 333 | 164, 181 | 240, 244 | 494, 411 |
| Random bytes, 1,333 | 199, 227 | 612, 323 | 1,928, 730 |

No run read more than 1.04 bytes per byte needed.

## Compression

| One-record batches | Bytes stored per byte | CPU s/GB of the `history-worker` threads |
|---|---|---|
| `--payload json`, 1 KiB | 0.146 | 3.6 in a new process, then 3.2, 2.9 |
| `--payload random` | 1.000 | 0.52 in a new process, then 0.24, 0.21 |
| The lines of each of the 16 samples of [Loghub](https://github.com/logpai/loghub), with `bench/history-sizing.sh --payloads FILE...` | 0.09 to 0.20 | |

At the [peak load](../../docs/guides/sizing.md#monthly-cost) of 50 MB/s, acknowledgement p99 was 15 to 22 ms with compression, and no lower without it (62, 21 and 30 ms, on a
noisier host).

## Erasure

Three deletions each removed a tenth of 333 topics from 5 GB, under a deadline of 48 s so that the broker worked at its full rate.
That backlog was too large for that deadline.

| Records | Surviving bytes rewritten by one broker, MB/s |
|---|---|
| Random bytes | 141, 132, 134 |

By calculation, 60 brokers therefore rewrite about 470 TB of stored bytes between the start of the rewrites and the default deadline.
That is more than twice the [whole bucket](../../docs/guides/sizing.md#monthly-cost) of seven days of JSON. A larger backlog needs more brokers or a larger
cold cache, and `status --check` reports it. Each object costs one PUT, five small GETs and one GET for every 8 MiB, which is
about $0.40 per stored TB of JSON.

## Key compaction

`bench/KeyCompaction.java` writes to one partition of a broker with default settings, or of Kafka 4.4.0, and scans it periodically.

| Measure | Tidelog | Kafka | Kafka, `segment.bytes` of 16 MiB |
|---|---|---|---|
| Seconds from the first of 18 million records over 3 million keys until at most 3.7 million remain | 70, 70, 70 | None removed after 210 | 50, 40, 50 |
| Records left of 3 million keys under 50,000 distinct keys a second | 3.8 to 5.9 million | | |
| Longest time for which a superseded record stays under `max.compaction.lag.ms=30000`, with timestamps that are right, or 50 minutes ahead or behind | 46 s | 37 s | |

In a simulation of 1,000 brokers (`FleetJobsTest` with `-Dhistory.broker.count=1000`), none of about 8,600 jobs failed.

## Seven days of history

`bench/history-sizing.sh` runs the real upload, compaction, index and deletion code on a simulated clock, with sizes in
place of payloads, and therefore without compression.

The workload has 1,500 topics and 40,000 partitions, with 3 GB/s on 120 brokers or 1 GB/s on 30. Of every 16 topics, ten keep
7 days, two keep 3 days, two keep 1 day, one keeps 6 hours and one keeps 1 hour. Each column names the number of brokers and
the distribution of the traffic: uniform, or by Zipf's law, under which a few topics have most of it.

| Measure | 120, Zipf | 120, uniform | 30, Zipf | 30, uniform |
|---|---|---|---|---|
| Write requests per GB | 13.3 | 10.1 | 13.7 | 10.5 |
| Write requests per hour | 144,000 | 109,000 | 49,000 | 38,000 |
| Bytes written per byte | 1.03 | 1.00 | 1.20 | 1.00 |
| Bytes stored per live byte | 1.003 | 1.004 | 1.002 | 1.004 |
| Bytes due for erasure per byte | under 0.0001 | under 0.0001 | under 0.0001 | under 0.0001 |
| Controller snapshot | 13 MiB | 14 MiB | 15 MiB | 14 MiB |
| Most index reads in 1,000 seeks | 2 | 2 | 2 | 2 |

**No run had both the whole fleet and seven days.** Each figure is the worst of the runs that measure it:

```sh
# One broker for 9.3 days, with its share of the fold threshold: stored bytes, seeks, and the snapshot times 120.
bench/history-sizing.sh hours=224 history.index.fold.extent.count=205 zipf=true
# The whole fleet for 1 to 4 hours, with and without short retention: requests, written bytes and the snapshot.
bench/history-sizing.sh simulated.brokers=120 hours=2 retention.hours=1 zipf=true
```

For 30 brokers, add `fleet.brokers=30 fleet.bytes.per.second=1000000000`, and replace 205 with 819. Two terms are added by
calculation: 0.1 requests per GB for listing a seven-day bucket, and 1.1 MB for the snapshot's topics and partitions.

Ordinary retention causes almost no erasure, because objects are sorted by retention. The simulation deletes no topic, and
counts the bytes that become due instead of rewriting them.

The stored ratio rises when retention is short against the 5-minute jobs: it is 1.15 to 1.21 if the longest retention is
1 hour. A broker caches only the index of the partitions that it is reading, within the cold cache.
