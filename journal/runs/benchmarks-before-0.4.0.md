# Benchmarks between releases 0.1.0 and 0.4.0

Each cell lists the runs of one system in order. The systems of a table ran alternately. Unless a section says otherwise, the figures are from commit
`8ff5927`, or from its recent ancestors with the same Produce and Fetch path. [Benchmarks](../../docs/reference/benchmarks.md) has the current figures.

## Method

```sh
taskset -c 0-7 ./tidelog up --detach
taskset -c 8-31 ./tidelog bench --payload random --rate 75 --warmup 100 --duration 36
taskset -c 8-31 ./tidelog bench --payload random --rate 75 --warmup 25 --duration 15 --bootstrap KAFKA:PORT --server-pids PID,...
```

- The machine is an otherwise idle KVM guest with 32 AMD EPYC vCPUs, one disk and loopback TCP. Its host has other guests.
- Tidelog has its default settings, and its two services their default delays. The services share its 8 cores and the disk.
- Apache Kafka 4.4.0 has three brokers and a controller on the same 8 cores, three replicas, `min.insync.replicas=2` and no
  fsync. It is tuned with autotuned socket buffers, four replica fetchers and pre-touched 4 GiB heaps on huge pages.
- The [load](../../docs/guides/load-generator.md) is open-loop, and latency includes the producer's linger. Three groups read every record,
  and every run below passed verification.
- CPU is that of brokers and controllers, per GB of record values ingested. Kafka saturates its cores, so its cost per GB
  falls as the rate rises: compare only at equal offered rates.

## Fleet

75 MB/s of 1 KiB records go into 999 partitions on three brokers, from 24 stock Java producers.

| System | CPU s/GB | With services | Acknowledgement p99, ms | p99.9, ms | End-to-end p99, ms |
|---|---|---|---|---|---|
| Tidelog | 30.4, 16.8, 20.0 | 44.8, 23.7, 27.9 | 115, 29, 25 | 157, 39, 37 | 141, 42, 40 |
| Tidelog 0.1.0 | 26.6, 25.0, 13.4 | 36.4, 33.6, 17.6 | 303, 45, 16 | 463, 71, 21 | 360, 58, 33 |
| Kafka | 113, 107, 108 | | 33,423, 31,851, 1,286 | 35,127, 33,423, 1,384 | 33,423, 31,719, 1,221 |

Tidelog needs 1/3.7 to 1/6.4 of Kafka's CPU. Its goal is 1/10, at a p99 under 20 ms. The host withheld up to about 5 cores during
these runs, so they do not rank the two releases. [The journal](../decisions/data-path-tuning.md) lists where the time goes.

## Three WAL replicas

The fleet load on 0.3.0 with one volume service, and on commit `f332fc11` with three. No run had over 0.1 cores of steal time.

```sh
./tidelog bench compare --a-launcher ../0.3.0/tidelog --b-volume-services 3 --b-set wal.replicas=3 --in-memory \
  --rounds 3 --schedule alternate --server-cores 8 -- --payload random --rate 75 --warmup 30 --duration 20 --assign
```

| Figure | 0.3.0, one replica | Three replicas | Ratio, with its 95% interval |
|---|---|---|---|
| Acknowledgement p50, ms | 10.1, 9.9, 10.0 | 8.6, 8.3, 8.4 | 0.85 (0.84 to 0.86) |
| Acknowledgement p99, ms | 18.0, 16.5, 17.2 | 14.7, 13.7, 14.1 | 0.82 (0.80 to 0.84) |
| End-to-end p99, ms | 31.9, 30.7, 31.5 | 27.8, 26.2, 27.0 | 0.86 (0.84 to 0.88) |
| Brokers and controllers, CPU s/GB | 22.8, 22.1, 22.3 | 25.0, 24.2, 24.5 | 1.10 (1.09 to 1.10) |
| Volume services, CPU s/GB | 9.3, 4.6, 4.9 | 23.7, 9.6, 10.2 | 2.2 (1.7 to 3.0) |
| Volume writes, MB/s | 92, 92, 92 | 276, 275, 276 | 3.0 |

With three replicas, a request's mean [stages](../../docs/guides/load-generator.md#stages-of-a-produce-request) are, in ms:

| `read` | `validate` | `log_wait` | `append` | `commit_wait` | `volume` | `respond` |
|---|---|---|---|---|---|---|
| 2.63 | 0.006 | 0.24 | 0.008 | 0.08 | 1.59 | 0.24 |

Three parallel rounds of one build against itself, with light clients, give a CPU ratio of 1.019 (0.994 to 1.045).
Use more rounds for a difference near 3%. [The journal](../decisions/comparison-benchmark.md) lists the runs.

## Other shapes

Each shape had a guest of its own with 8 vCPUs, of which the cluster had 3 or 4. The warm-up was 25 to 60 s, and the measurement
15 to 30 s. Records have 1 KiB. There is one broker, and clients are light ones, unless the row says otherwise.

| Shape | System | CPU s/GB | Acknowledgement p99, ms |
|---|---|---|---|
| Fleet, 75 MB/s from 24 producers | Tidelog | 11.9, 10.9, 9.3 | 18.8, 22.0, 17.0 |
| | 0.1.0 | 11.6, 10.4, 12.0 | 37.6, 40.2, 36.9 |
| Gateway, 48,000 requests/s on three brokers | Tidelog | 44.2, 41.1, 34.5 | 94, 76, 33 |
| | 0.1.0 | 42.8, 42.3, 41.3 | 43, 43, 49 |
| Fanout, 24,000 requests/s and 900 consumers | Tidelog | 54.0, 53.6, 49.0 | 14.4, 17.0, 13.4 |
| | 0.1.0 | 64.1, 61.3, 59.5 | 24.4, 18.3, 19.7 |
| Trough, 32,000 requests/s and 2,700 consumers | Tidelog | 64.1, 58.0, 68.7 | 90, 70, 112 |
| Fleet, 20 MB/s from 4 Java producers | Tidelog | 18.4, 18.1, 16.2 | 19.1, 16.9, 13.4 |
| | With TLS | 23.6, 24.0, 21.6 | 24.6, 25.2, 19.6 |
| One partition on three brokers, 15 MB/s from 4 Java producers | Tidelog | 42, 35, 29 | 23.8, 15.3, 13.2 |
| | Kafka | 133, 127, 119 | 14.9, 9.5, 8.0 |
| 200 records/s from Java producers with `linger.ms=0` | Tidelog | | 8.6, 7.6, 18.9 |

## High rates on one broker

These runs used the 32-vCPU machine, light clients, a rate that rose in steps during 16 s, and 10 s of measurement. The services
kept their files in memory, with the usual delays: on the machine's disk, gateway has a p99 of 68 to 94 ms, and fleet falls seconds behind.
From 200 MB/s, volumes and hosts allow 1,000 MB/s, volumes 6,000 IOPS, and `memory.bytes` is 24 GiB.

| Shape | CPU s/GB | Acknowledgement p99, ms | p99.9, ms | End-to-end p99, ms |
|---|---|---|---|---|
| Gateway, 100,000 requests/s | 26.3, 31.5, 26.4 | 16.0, 15.4, 14.7 | 25, 19, 21 | 26, 26, 26 |
| The same on 0.1.0 | 19.5, 19.9, 19.9 | 146, 198, 171 | 208, 293, 256 | 151, 201, 174 |
| Gateway, 200,000 requests/s | 26.4, 21.8, 25.2 | 99, 1,221, 47 | 182, 2,621, 72 | 106, 1,221, 55 |
| Fleet, 400 MB/s | 8.3, 8.8, 8.6 | 26.9, 41.5, 25.2 | 34, 69, 33 | 33, 46, 31 |
| Bulk, 400 MB/s | 4.1, 5.4, 4.3 | 14.7, 15.8, 15.4 | 20, 23, 21 | 19, 20, 20 |

## Cores

In the same way, 2,000 producers overloaded one broker with gateway records of 200 B, with `volume.iops=16000`.
Acknowledgement p99 was seconds, so the rates are ceilings and not loads to plan for. The host withheld about 8 cores
around the second run.

| Cores for the broker | Requests/s | Cores used |
|---|---|---|
| 1 | 77,000, 88,000, 104,000 | 1.0 |
| 8 | 372,000, 127,000, 377,000 | 5.3, 1.9, 5.0 |

At the higher rate, the log thread is about 80% busy and the other network threads 50%.
