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
measured separately** there. The current figures are in docs/history.md.

The throttled run missed because of four slow seconds. Two things happened then: another cluster restarted on the same
disk, and the broker passed 5 minutes of uptime, when jobs can become due. In a separate run, two compactions and seven
index updates caused no spike above that machine's noise (p99 19 to 43 ms in those seconds). The disk is therefore the
likelier cause; the run has to be repeated alone.

## Uploads

Upload and compaction together took 1.1 to 1.3 CPU seconds per GB with 333 partitions and 1.8 with 1,333, where a fifth
of the bytes is compacted, while PUT still used the SDK. With Netty, 333 partitions take 0.9; 1,333 were not measured again. The largest item is gathering 1 KiB batches from the hot cache,
at 0.4 s/GB of cache misses. The object service's profile is flat: a receive, a copy into an aligned buffer, a direct
write and two thread handoffs per 512 KiB. Removing the copy would save about 0.15 s/GB, and was not done.
