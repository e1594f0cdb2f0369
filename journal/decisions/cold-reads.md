# Replays that producers do not notice

**Problem.** The first replay beside fleet load was far off the 20 ms target: with no rate limit on the consumers, the
producers' p99 on a broker with two cores was 94 to 672 ms. The broker used 1.7 to 1.9 cores, against 0.3 without the
replay.

**Method.** `bench/history-replay.sh` on an otherwise idle 32-core VM. The first runs replayed 4 GB, 15 s after the load
started. Profiles are from async-profiler on a shared machine.

## Wrong guess: the response path

The network loop spent 1 ms per MB on cold records: it allocated, zeroed and copied responses of 8 MiB under the log's
lock. They are now inserted into the socket's queue without a copy, at most 2 MiB in a response. Each read also decoded
the partition's whole index, which took 15% of a core at 200 MB/s; the last eight decoded pages are now kept.

| Three alternating runs | Producer p99 | Broker cores | One partition's replay |
|---|---|---|---|
| Before (`3950ea8`) | 373, 672, 94 ms | 1.90, 1.89, 1.70 | 207, 201, 216 MB/s |
| After (`0b62018`) | 471, 257, 154 ms | 1.91, 1.61, 1.71 | 169, 220, 219 MB/s |

That is no measurable gain. The changes stay because they remove work from the loop, but the broker was short of CPU,
and the network loop had only 11% of the samples.

## The cause: the SDK's request pipeline

96 threads of the AWS SDK had 57% of the samples, and the JIT compilers another 25%. A GET of 1 MiB cost about 4 ms: 37%
in the SDK's pipeline, 21% in Apache's client, 7% in signing and 24% in moving the bytes. The earlier library
comparison had measured 0.8 s/GB, but with 8 MiB ranges and after a warm-up. A replay is rare, so it always runs on code
that the JIT has not compiled yet.

| Option | Outcome |
|---|---|
| The SDK's signer with Apache's client | Not built: it removes only the 37%, and keeps the threads |
| One GET for several adjacent extents | Not built: with 333 partitions, a reader's share of the cache is less than one extent |
| **The SDK's signer with Netty's HTTP codec, on one event loop** | See below. One thread also bounds the transfers to one core |

| Client CPU seconds per GB, in a new JVM | First GB | Second | Third | Fourth |
|---|---|---|---|---|
| GET of 1 MiB, SDK | 9.2 | 4.5 | 4.4 | 4.7 |
| GET of 1 MiB, Netty | 3.7 | 1.8 | 1.3 | 0.9 |
| PUT of 128 MiB, SDK | 6.6 | 0.83 | 0.83 | 0.74 |
| PUT of 128 MiB, Netty | 2.8 | 0.77 | 0.50 | 0.47 |

PUT moved too, since Apache's client writes in small pieces. The price is 550 lines of our own, and no support for
an HTTP proxy. Listing and deleting stay with the SDK.

## Backoff

A fixed read rate has to be low enough for the busiest broker, and above 200 MB/s for a single replay. So the rate now
follows the producers' latency in the broker: it halves when more than 1% of 100 ms of requests took over 10 ms, and
otherwise rises by 1% of the maximum. The floor of 96 MiB/s keeps a replay at three times the ingest rate going even if
the cause is the volume. Lower thread priority was not tried: it does nothing under a container's CPU quota.

With the new client and the backoff, the p99 on two cores was 21.6 ms beside a replay of 157 MB/s, which varied between
100 and 250. That run also had a longer warm-up and more data, and **the gains of the client and of the backoff were not
measured separately** there. The figures are [below](#runs-for-release-010).

The throttled run missed because of four slow seconds. Two things happened then: another cluster restarted on the same
disk, and the broker passed 5 minutes of uptime, when jobs can become due. In a separate run, two compactions and seven
index updates caused no spike above that machine's noise (p99 19 to 43 ms in those seconds). The disk is therefore the
likelier cause; the run has to be repeated alone.

## Uploads

Upload and compaction together took 1.1 to 1.3 CPU seconds per GB with 333 partitions and 1.8 with 1,333, where a fifth
of the bytes is compacted, while PUT still used the SDK. With Netty, 333 partitions take 0.9; 1,333 were not measured again. The largest item is gathering 1 KiB batches from the hot cache,
at 0.4 s/GB of cache misses. The object service's profile is flat: a receive, a copy into an aligned buffer, a direct
write and two thread handoffs per 512 KiB. Removing the copy would save about 0.15 s/GB, and was not done.

## Runs for release 0.1.0

All used a 32-core AMD EPYC VM. The metered runs had a WAL of 2.5 GiB.

### Uploads on a running cluster

One broker ingested single-partition topics with Zipf popularity and the retention mix above, from
`./tidelog bench --client light --groups 1 --topics N --partitions N --rate R`. The counts are the object service's.

| | 333 partitions, 25 MB/s | 1,333 partitions, 33 MB/s |
|---|---|---|
| Ingested | 15.0 GB | 15.9 GB |
| PUT requests per GB, for data | 12.5 | 13.4 |
| PUT requests per GB, with the index and the controller's backups | 13.6 | 15.6 |
| Bytes written per byte | 1.01 | 1.16 |
| Bytes stored per byte | 1.000 | 1.001 |

The index and the backups cost the same for one broker as for a fleet, so the third row overstates a fleet's cost. The
runs end between two compactions, which understates the bytes written.

Upload and compaction cost the broker 0.9 CPU seconds per GB on the fleet shape at 25 MB/s, by async-profiler's samples
of their threads over 126 s on a busy machine. With 1,333 partitions, where a fifth of the bytes is compacted,
it was 1.8 with an earlier, costlier upload client.

An outage of the object store for 180 s filled two WALs of 512 MiB after 90 s. Producers then waited, continued
within seconds of its end, and no record was lost or repeated.

### Replays

The script's arguments were those of that release.

```sh
bench/history-replay.sh /tmp/replay 15000 14 baseline,throttled,unthrottled,partition \
  --set object-service/data.directory=/dev/shm/objects --set 'broker/launch.prefix=taskset -c 0-3'
```

One broker replays 14.8 GB, 11 times its caches, of 333 partitions from a timestamp. Beside that it takes the fleet shape
at 25 MB/s on 333 other partitions, with Java clients and three groups. **Each row is one run,** of commit `0896049` with
G1 unless it says otherwise. Those rows with four cores ran at the same time as the others, on separate cores and the same disk.

| Replay | Broker cores | Replay rate | Producer p99 (target 20 ms) | End-to-end p99 | Bytes read per byte (1.2) | Tail fetches from the hot cache (99.9%) |
|---|---|---|---|---|---|---|
| None | 4 | | 17.7 ms | 29.4 ms | | |
| Three times the ingest rate | 4 | 75 MB/s | **89.6 ms** | 92.2 ms | 1.003 | 100% |
| The same alone on the machine, at `0ed20c5` with ZGC | 4 | 75 MB/s | 15.3 ms | 32.0 ms | 1.003 | 100% |
| No rate limit | 4 | 174 MB/s | 18.0 ms | 32.0 ms | 1.003 | 100% |
| None | 2 | | 16.8 ms | 28.8 ms | | |
| No rate limit | 2 | 157 MB/s | **21.6 ms** | 33.5 ms | 1.004 | 100% |

Two rows miss the target. The 89.6 ms comes from 4 of 186 seconds, whose p99 was 170 to 297 ms; the median second had
17 ms. The other cluster restarted on the same disk at about that time, and the run alone on the machine did not repeat it. On two cores,
the replay and its JIT compilation compete with the network loop.

| Measure, with empty caches | Target | Result |
|---|---|---|
| One Java consumer replays one partition of 14.3 GB, on 16 shared cores without producers | 200 MB/s | 246 MB/s; about 160 for the first 7 s |
| `kcat` starts, seeks to a timestamp and gets the first record | 1 s | 302, 196 and 162 ms |

These seeks read no index page, since the controller still had the extents. On seven days of simulated history, the index
reads of a seek took at most 395 ms, to which the data read adds up to 200.

### The object service's CPU time

Receiving costs about 1 CPU second per GB, and serving ranges of 1 MiB about 1.5, after the first few GB. That was
measured from `/proc` on a shared 32-core AMD EPYC VM, with 8 concurrent PUTs of 128 MiB and 64 concurrent GETs.

## Faster replays and lookups

These are single runs on a guest with 8 vCPUs, whose host withheld between 0 and 1.4 cores, so small differences mean little. The broker
has 4 cores, and the p99 without a replay was 14 to 17 ms. *Wait* is the network thread's time in the run queue over 18 s.

| Five lookups in 1,333 partitions | First lookup | Producer p99 | Wait |
|---|---|---|---|
| 384 concurrent index reads; four threads decompress whole extents | 3.4 s | 33.3 ms | 2.0 s |
| **One thread decompresses up to the match** | 2.4 s | 22.8 ms | 0.8 s |
| The same, with a scheduler slice of 0.2 ms for the network threads | 2.4 s | 20.4 ms | 0.8 s |
| The same, with `SCHED_IDLE` for the history's threads | 2.5 s | 16.8 ms | 0.1 s |

`SCHED_IDLE` was not adopted. Beside another busy process it would starve uploads, and a starved thread delays every safepoint. Beside
a replay it gained little (20.1 against 20.9 ms): single seconds still had a p99 of 50 ms, with no wait. Their cause is unknown. The first touch of the
cold cache's memory is a guess that was not tested.

A profile showed half of the network thread searching the hot cache, once for each waiting partition in each response. An
entry now remembers its miss, and that thread's time fell from 19 s to 7 s (on a restarted broker, which also has less to search).

The backoff's fixed threshold let a replay use up all the room below 10 ms. It now follows the p99 without a replay. Its gain was not
measured by itself.

Skipping the ownership check for a found timestamp saved about 1 ms for each serial lookup, and was wrong: a former owner could return
an offset that its successor had deleted. The check now overlaps the search.
