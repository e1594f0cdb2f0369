# Benchmarks of release 0.1.0

Tidelog and Apache Kafka 4.4.0 ran alternately on an otherwise idle KVM guest with 32 AMD EPYC vCPUs, one disk and
loopback TCP with BBR. The fleet table is from commit `ecbc56a`, and everything else from `5ee6142` unless noted.
[Failover](../../docs/internals/failover.md), [History](../../docs/internals/history.md), [Security](../../docs/guides/security.md),
[Compatibility](../../docs/reference/compatibility.md) and [Scale](../../docs/reference/scale.md) have the other measurements.

## Method

```sh
taskset -c 0-7 ./tidelog up --detach
taskset -c 8-31 ./tidelog bench --rate 75 --warmup 45 --duration 60
taskset -c 8-31 ./tidelog bench --rate 75 --warmup 25 --duration 20 --bootstrap KAFKA:PORT --server-pids PID,...
```

- Tidelog has its default settings, and its two services their default delays. The services share its 8 cores and the disk.
- Kafka has three brokers and a controller on the same 8 cores, three replicas, `min.insync.replicas=2` and no fsync. It
  is tuned with autotuned socket buffers, four replica fetchers and pre-touched 4 GiB heaps on huge pages.
- The [load](../../docs/guides/load-generator.md) is open-loop, and latency includes the producer's linger. Three groups read every record,
  and every run below passed verification.
- CPU is that of brokers and controllers, per GB of record values ingested. Kafka saturates its cores, so its cost per GB
  falls as the rate rises: compare only at equal rates.

## Fleet

75 MB/s of 1 KiB records into 999 partitions, from 24 stock Java producers. Rows are in the order of the runs. Against a server
that stores nothing, these clients have an acknowledgement p99 of 11.8 ms.

| System | CPU s/GB | With services | Acknowledgement p50 / p99 / p99.9, ms | End-to-end p99, ms | Cores that the host withheld |
|---|---|---|---|---|---|
| Kafka | 89.0 | | 1,810 / 13,107 / 14,352 | 12,976 | 0.2 |
| Tidelog | 18.6 | 25.4 | 198 / 717 / 872 | 778 | 9.2 |
| Kafka, which reached 57.5 MB/s | 88.1 | | 7,668 / 32,375 / 34,079 | 32,244 | 7.7 |
| Tidelog | 18.6 | 24.3 | 10.6 / 20.0 / 29 | 36.4 | 0.1 |
| Kafka | 101.7 | | 3,523 / 13,107 / 14,484 | 12,911 | 0.1 |
| Tidelog | 20.9 | 27.7 | 11.7 / 24.7 / 36 | 40.2 | 0.3 |

Tidelog needs 1/4.2 to 1/5.5 of Kafka's CPU; **the target of 1/10 is missed**, and so is 1/4 with the services in most
pairings. System calls and copies alone cost about 9 s/GB here. The targets of 20 ms and 40 ms hold narrowly in one run and
are missed in the others. The last column is the time for which the guest's CPUs waited for the host, which explains the
second and third rows' latency.

These runs end while the JIT compiler is still active. Over five minutes, `5ee6142` needed 15.5 s/GB, or 20.2 with the
services, at an acknowledgement p99 of 17.9 ms and an end-to-end p99 of 34.3 ms. Each WAL wrapped twice, and a broker's
resident memory went from 1,599–1,636 MiB at 90 s to 1,644–1,687 MiB at 330 s. The peaks below are uploads.

![Acknowledgement p99 and CPU during the five-minute run](fleet-timeline.svg)

## Other shapes

One run each, with 12 to 20 s measured.

| Shape | System | MB/s in | CPU | Acknowledgement p99 | End-to-end p99 |
|---|---|---|---|---|---|
| `--shape gateway --record-rate 75000` | Tidelog | 112 of 112 | 43.6 µs/record | 26.6 ms | 35.6 ms |
| | Kafka | 47 of 112 | 251 µs/record | 24.8 s | 24.8 s |
| `--shape bulk --rate 575` | Tidelog | 560 | 6.0 s/GB | 2.8 s | 2.8 s |
| | Kafka | 369 | 20.6 s/GB | 9.2 s | 9.2 s |
| Fleet, one broker on 2 cores, `--client light --rate 200` | Tidelog | 200 | 1.32 cores | 43 ms | 47 ms |

The CPU targets of 1/5 on gateway and 1/3 on bulk are met, though Kafka sustained neither rate. **All three miss the 20 ms
target**, and 575 MB/s is beyond both systems on this machine. The 2-core run sets `network.first.thread.connections=0`. With
8 ms cycles, in a build before `5ee6142`, one network thread gave a p99 of 252 ms, and a broker on 4 cores reached 324 of 380 MB/s,
which is not linear. That run was not profiled; the network threads copy records under one lock.

The following are bulk runs of 4 + 6 s, one after another on one new cluster of each system, so they include JIT compilation.

| Variant | MB/s | Tidelog s/GB | Kafka s/GB | Tidelog p99, ms | Kafka p99, ms |
|---|---|---|---|---|---|
| gzip | 20 | 89 | 392 | 15.9 | 264 |
| snappy | 20 | 49 | 382 | 12.9 | 139 |
| lz4 | 20 | 44 | 374 | 11.5 | 48 |
| zstd | 20 | 54 | 374 | 13.1 | 52 |
| 100 B records | 10 | 55 | 747 | 12.6 | 54 |
| 1 MB records | 50 | 5.9 | 7.2 | **20.6** | 17.2 |
| One partition | 80 | 6.6 | 13.5 | **23.6** | 8.4 |
| `linger.ms=0`, 200 records/s | 0.2 | 1,714 | 2,593 | **11.1** | 6.0 |

Kafka is faster in the last three rows, where it has little to do and waits for no disk. The last row's median is 2.6 ms,
and its p99 misses the target of 5 ms.

## Overload and memory

| Case | Result |
|---|---|
| One broker on 2 cores: 60 MB/s, then 450 MB/s for 6 s | It accepted 206 to 300 MB/s, lost nothing and was not taken over. Resident memory rose from 1,589 to 1,815 MiB. Latency was normal once the producers' queues had drained, 6 to 8 s after the overload |
| 1,333 partitions, 1.6 million producer entries, 3,014 connections | 762 MiB beyond a 512 MiB hot cache |
| Idle, 1,333 partitions | 1.4% of a core |

The last two rows are from a busy machine, with G1 instead of ZGC.
