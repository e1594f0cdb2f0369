# Benchmarks of commit e4828ed22

The figures are from commit `e4828ed22`, called 0.4.0 here. A cell lists the runs in order. Every listed run passed
[verification](../../docs/guides/load-generator.md#verification). The journal has [earlier figures](../runs/benchmarks-8bc73934.md), the
[profile and floor of the CPU](../decisions/cpu-roofline.md), and the [causes of the slowest requests](../decisions/slowest-requests.md).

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
| 3 | 0.3.0 | 23.4, 22.6, 20.3 | | 9.5, 9.0, 8.2 | 21.8, 21.1, 19.5 | 29.2, 27.9, 25.7 | 36.9, 35.1, 33.8 | 0.04, 0.02, 0.01 |
| | 0.4.0 | 16.3, 14.7, 16.0 | 0.71 (0.56 to 0.90) | 6.7, 5.9, 6.4 | 17.2, 16.0, 16.3 | 23.0, 20.7, 21.1 | 37.9, 36.4, 37.1 | 0.02, 0.01, 0.01 |
| 1 | 0.3.0 | 11.7, 10.0, 11.4 | | 4.8, 4.6, 5.1 | 43.0, 30.1, 36.1 | 54.8, 44.3, 48.1 | 55.0, 43.0, 51.7 | 0.01, 0.00, 0.01 |
| | 0.4.0 | 9.3, 8.2, 8.7 | 0.79 (0.72 to 0.88) | 5.0, 4.0, 4.4 | 26.2, 21.8, 22.4 | 35.8, 27.9, 33.3 | 44.8, 41.0, 43.0 | 0.04, 0.00, 0.01 |

**One broker misses the targets of 20 ms, and 40 ms end to end.** Its `volume` stage has a p99 of 17 to 19 ms, against 9 ms on three brokers.

## Many connections

1,000 light producers send one record per request. The clients have 8 cores. Other clusters, with their files in memory, used the machine's other 16 cores.

```sh
compare --schedule alternate --brokers 1 -- --shape trough --record-rate 32000 \
  --payload random --record-size 1024 --light-threads 6 --warmup 30 --duration 20
```

| [Shape](../../docs/guides/load-generator.md#shapes) | Release | CPU | Ratio | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|---|
| Trough | 0.3.0 | 92.5, 84.9, 91.0 | | 15.3, 13.4, 15.2 | 79.9, 46.8, 55.0 | 99.8, 66.6, 71.2 | 105, 67.6, 78.3 | 0.54, 0.17, 0.16 |
| | 0.4.0 | 66.8, 66.6, 72.5 | 0.77 (0.67 to 0.88) | 11.7, 11.9, 13.5 | 25.5, 29.6, 36.6 | 33.8, 46.8, 43.0 | 43.5, 47.1, 55.3 | 0.04, 0.09, 0.41 |

**Trough misses both targets.** Its volume's file had a synchronous write in progress for 72% of the time.

Gateway and fanout have only single runs, of slightly earlier commits. In three rounds, commit `8bc73934` needed 0.79 and 0.76 times the CPU of 0.3.0.

| Shape | Services' files | CPU | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|
| Gateway, 48,000 requests/s on three brokers | Disk | 37.3 | 16.5 | 23.3 | 35.8 | 0.01 |
| Fanout, 24,000 requests/s on one | Disk | 46.6 | **27.1** | 42.2 | **43.3** | 0.01 |
| The same | Memory | 45.9 | 9.5 | 14.5 | 30.0 | 0.01 |

## High rates on one broker

**The services keep their files in memory**, with the usual delays. Volumes and hosts allow 1,000 MB/s, and volumes 16,000 IOPS.
The rate rises in five steps during 16 s, and the light clients have 8 cores. Another cluster used the other 16.

```sh
compare --schedule alternate --brokers 1 --in-memory --set volume.iops=16000 --set volume.bytes.per.second=1000000000 \
  --set volume.host.bytes.per.second=1000000000 -- --payload random --warmup 24 --duration 15 --rate R --rate-step 4=2R ... --rate-step 16=5R
```

| Load | Further options | CPU | Services | p99 | p99.9 | End-to-end p99 | Steal |
|---|---|---|---|---|---|---|---|
| Fleet, 300 MB/s | `--client light --producers 24` | 7.5, 9.7, 9.9 | 3.9, 4.8, 4.9 | 14.5, 22.5, 31.4 | 19.7, 30.2, 42.2 | 21.2, 37.1, 45.8 | 0.02, 0.89, 3.40 |
| Gateway, 200,000 requests/s | `--shape gateway --record-size 1024` | 23.8, 24.3, 24.7 | 4.9, 4.5, 4.1 | 146, 47.1, 45.8 | 231, 73.7, 76.3 | 220, 62.5, 77.3 | 2.65, 0.87, 0.08 |

Every run carried its rate, but each load has only one run without steal time, and **gateway missed 20 ms in it.** Commit `8bc73934` had 11.0 ms in one run
in which the broker had 8 cores to itself and 24 GiB, and the clients 18 cores. With default limits, fleet at 200 MB/s had 13.4 ms in one run.

## Beside Apache Kafka

Three brokers with three replicas share 8 cores, with Tidelog's three volume services among them. Files are in memory, and the light clients send *fleet*.
**Each system ran once, on a slightly earlier commit, with 7 s at each rate.** The p99 is the range over those seconds.

| System | MB/s | p99 | Cores, with the services |
|---|---|---|---|
| Kafka 4.4 | 2 | 15 to 25 | 6.0 |
| | 5 to 25 | 160 to 261 | 7.9 |
| Tidelog | 75 | 12 to 16 | 2.5 |
| | 250 | 14 to 15 | 3.9 |

At 300 MB/s, Tidelog's p99 was 132 to 208 ms in three runs of `e4828ed22`, mostly from the seconds after the rate had risen.

## Where the time goes

A Produce request's mean [stages](../../docs/guides/load-generator.md#stages-of-a-produce-request) in the runs of 0.4.0 above, in ms:

| Load | `read` | `validate` | `log_wait` | `append` | `commit_wait` | `volume` | `respond` |
|---|---|---|---|---|---|---|---|
| Fleet, three brokers | 2.59 | 0.00 | 0.13 | 0.00 | 0.03 | 2.30 | 0.23 |
| Fleet, one broker | 2.65 | 0.01 | 0.24 | 0.01 | 0.09 | 2.99 | 0.27 |
| Trough | 2.75 | 0.00 | 0.50 | 0.00 | 0.91 | 6.63 | 0.93 |

## Not measured

TLS, three WAL replicas, librdkafka, JSON, compression and transactions were not compared with 0.3.0 on this commit.
