# Benchmarks of commit 8bc73934

[Benchmarks](../../docs/reference/benchmarks.md) has the current figures.

The figures are from commit `8bc73934`, called 0.4.0 here. A cell lists the runs in order, and none is excluded. Every run passed
[verification](../../docs/guides/load-generator.md#verification). [The journal](benchmarks-0.4.0.md) has further figures of each run.

## Method

- The machine is an otherwise idle KVM guest with 32 AMD EPYC vCPUs, one disk and loopback TCP. Its host has other guests.
  96 GiB of its memory were written once before the runs, so that the host had backed them.
- Each run has a new cluster with default settings and three controllers. It shares 8 cores with its volume and object services,
  which have their modeled delays and keep their files on the disk. A section names any difference.
- The [load](../../docs/guides/load-generator.md) is open-loop, with random values of 1 KiB that three groups read. Latency includes the producer's linger.
- CPU is that of brokers and controllers, in seconds per GB of values ingested. The services are listed beside it.
- Latencies are in ms, and percentiles are of acknowledgements unless they say otherwise. Steal time is in cores; a run with over 0.25 shows nothing about latency.
- A ratio is the geometric mean of three rounds, with its 95% interval.

[`compare`](../../docs/guides/load-generator.md#comparisons) below stands for this command:

```sh
./tidelog bench compare --a-launcher ../0.3.0/tidelog --b-launcher ./tidelog --rounds 3 --server-cores 8
```

## Fleet

24 stock Java producers write 75 MB/s, into 999 partitions on three brokers or 333 on one. The releases alternate, and the clients have 24 cores.

```sh
compare --schedule alternate -- --payload random --rate 75 --warmup 40 --duration 20
compare --schedule alternate --brokers 1 -- --payload random --rate 75 --producers 24 --warmup 25 --duration 10
```

| Brokers | Release | CPU | Ratio | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| 3 | 0.3.0 | 26.3, 22.5, 23.4 | | 10.9, 9.2, 9.5 | 1,573, 21.4, 22.3 | 1,737, 28.2, 30.0 | 1,606, 35.6, 36.9 | 2.44, 0.04, 0.10 |
| | 0.4.0 | 15.5, 16.1, 15.9 | 0.66 (0.51 to 0.85) | 6.3, 6.7, 6.7 | 17.7, 17.3, 17.0 | 27.4, 26.5, 25.0 | 38.1, 37.9, 37.1 | 0.01, 0.04, 0.02 |
| 1 | 0.3.0 | 13.2, 11.0, 12.5 | | 5.9, 4.9, 5.3 | 66.0, 29.3, 32.4 | 78.8, 41.7, 55.8 | 91.1, 41.7, 48.4 | 2.73, 0.08, 0.10 |
| | 0.4.0 | 9.3, 8.3, 9.6 | 0.74 (0.66 to 0.83) | 4.4, 4.4, 4.6 | 26.0, 27.9, 32.4 | 33.3, 40.7, 37.6 | 48.9, 43.0, 52.5 | 0.35, 0.02, 0.39 |

Steal time raised the CPU of the first run of 0.3.0 on three brokers. The other two rounds give a ratio of 0.70.
Against the [null server](../../docs/guides/load-generator.md#comparisons), the clients of three brokers have a p99 of 11.3 ms, and 13.2 ms end to end
(one run, with 1.0 cores of steal time).

## Many connections

1,000 light producers send one record per request. The releases run side by side, each with 8 cores for its clients, and share the disk.

```sh
compare -- --shape gateway --record-rate 48000 $LOAD
compare --brokers 1 -- --shape fanout --record-rate 24000 $LOAD
compare --brokers 1 -- --shape trough --record-rate 32000 $LOAD
```

`$LOAD` is `--payload random --record-size 1024 --light-threads 6 --warmup 30 --duration 20`.

| [Shape](../../docs/guides/load-generator.md#shapes) | Release | CPU | Ratio | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| Gateway | 0.3.0 | 57.3, 53.6, 52.6 | | 19.2, 17.5, 17.4 | 35.8, 38.1, 32.5 | 52.2, 61.7, 55.8 | 49.4, 52.0, 44.3 | 0.03, 0.01, 0.02 |
| | 0.4.0 | 43.5, 44.4, 40.7 | 0.79 (0.70 to 0.88) | 12.9, 13.4, 13.0 | 25.5, 22.1, 20.2 | 56.1, 31.0, 30.5 | 49.2, 39.7, 38.7 | 0.03, 0.01, 0.02 |
| Fanout | 0.3.0 | 76.4, 70.3, 75.8 | | 14.6, 13.6, 15.1 | 45.6, 30.5, 35.3 | 63.2, 43.3, 47.1 | 67.1, 49.4, 55.3 | 0.01, 0.01, 0.01 |
| | 0.4.0 | 54.6, 55.7, 59.5 | 0.76 (0.66 to 0.88) | 12.0, 11.4, 14.1 | 33.0, 31.1, 41.5 | 50.9, 55.8, 54.5 | 48.4, 48.6, 56.3 | 0.01, 0.01, 0.01 |
| Trough | 0.3.0 | 80.2, 79.3, 78.3 | | 14.6, 13.0, 13.1 | 89.1, 102, 364 | 121, 125, 498 | 114, 132, 381 | 1.84, 5.76, 4.49 |
| | 0.4.0 | 65.0, 65.8, 67.2 | 0.83 (0.78 to 0.89) | 12.9, 10.4, 10.8 | 104, 121, 322 | 131, 158, 440 | 114, 134, 332 | 1.78, 5.79, 4.48 |

**All three shapes miss a p99 of 20 ms here.** The `volume` stage alone has a p99 of 18 to 49 ms in the runs without steal time,
against 10 ms in the fleet on three brokers, which had the disk to itself. They were not run alone.

Trough's runs above had too much steal time to show latency. These compare 0.4.0 with itself, with `--b-set 'broker/jvm.options=-XX:-UseG1GC -XX:+UseZGC'`:

| Shape | Collector | CPU | Ratio | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| Trough | G1, the default | 68.2, 64.3, 63.2 | | 12.6, 11.8, 12.2 | 48.1, 47.9, 51.5 | 68.1, 57.3, 73.2 | 61.2, 60.4, 63.5 | 0.02, 0.01, 0.07 |
| | ZGC | 69.7, 71.3, 69.1 | 1.07 (0.96 to 1.20) | 11.3, 10.6, 10.9 | 37.1, 38.7, 52.2 | 49.9, 52.0, 62.5 | 53.8, 52.7, 63.2 | 0.02, 0.01, 0.07 |

## High rates on one broker

The broker has 8 cores and `memory.bytes` of 24 GiB; the controllers and services have 6 other cores. **The services keep their files in memory**,
with the usual delays. Volumes and hosts allow 1,000 MB/s, and volumes 16,000 IOPS. The rate rises in five steps during 16 s.
**Each load ran only once, for 10 s.** With the default memory, [uploads can fall behind](../bugs/uploads-1-reread-backlog-slower-than-writer.md) at 300 MB/s.

```sh
./tidelog bench --client light --light-threads 12 --payload random --warmup 22 --duration 10 --rate R --rate-step 4=2R ... --rate-step 16=5R
```

| Load | Further options | CPU | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|
| Fleet, 300 MB/s | `--producers 24` | 6.1 | 3.3 | 13.4 | 17.5 | 19.8 | 0.00 |
| Gateway, 200,000 requests/s | `--shape gateway --record-size 1024` | 22.5 | 3.4 | 11.0 | 15.5 | 19.7 | 0.01 |

## Where the time goes

A Produce request's mean [stages](../../docs/guides/load-generator.md#stages-of-a-produce-request) in the runs of 0.4.0 above, in ms:

| Load | `read` | `validate` | `log_wait` | `append` | `commit_wait` | `volume` | `respond` |
|---|---|---|---|---|---|---|---|
| Fleet, three brokers | 2.60 | 0.00 | 0.13 | 0.00 | 0.03 | 2.37 | 0.24 |
| Fleet, one broker | 2.65 | 0.01 | 0.24 | 0.01 | 0.07 | 3.51 | 0.28 |
| Gateway | 2.73 | 0.00 | 0.32 | 0.00 | 0.05 | 3.46 | 0.70 |
| Fanout | 2.77 | 0.00 | 0.42 | 0.00 | 0.09 | 5.21 | 0.91 |
| Trough | 3.29 | 0.00 | 0.88 | 0.00 | 3.59 | 44.58 | 2.65 |

The mean CPU of the same runs, in s/GB. The brokers' threads were sampled from `/proc`.

| Load | Network threads: kernel | Network threads: user space | JIT compiler | Other broker threads | Controllers |
|---|---|---|---|---|---|
| Fleet, three brokers | 7.0 | 3.7 | 1.6 | 2.2 | 1.0 |
| Fleet, one broker | 3.2 | 2.2 | 1.4 | 1.4 | 0.9 |
| Gateway | 22.3 | 9.2 | 4.8 | 4.3 | 1.9 |
| Fanout | 36.0 | 12.4 | 3.3 | 2.4 | 3.2 |
| Trough | 41.7 | 17.1 | 1.9 | 2.7 | 2.4 |

## Not measured

Apache Kafka, TLS, three WAL replicas, librdkafka, compression and transactions were not timed in these runs.
[The journal](benchmarks-before-0.4.0.md) has the first three beside earlier releases.
