# Measurements of degraded brokers and resizes

The manual keeps a summary of these runs. They come from several commits up to `d57fd0fe`.

## Degraded brokers

All processes of a run shared one virtual machine with 8 cores, and each node had its own network namespace. The generator verified
every record, and no send failed. A lossy link drops 15% of a broker's outgoing packets and delays the others by 200 ms.

### One node

Each broker received 25 MB/s. The network faults had three brokers, default Java clients and 1,000 producer ids per partition.
The slow service held the WALs of two of four brokers, and the clients were [light ones](../../docs/guides/load-generator.md#clients). Each cell has
the median and the worst of ten runs, in seconds.

| Event | Until the node has no partition | Slowest acknowledgement | Longest consume pause |
|---|---|---|---|
| `client-cut`: its packets to clients are dropped | 2.9, 3.6 | 3.1, 4.3 | 3.2, 4.6 |
| `peer-cut`: its packets to other brokers are dropped | 4.1, 4.3 | 0.5, 1.1 | 0.4, 1.0 |
| `lossy-link` | 3.0, 4.2 | 3.3, 4.5 | 3.3, 4.6 |
| `slow-volumes`: one of two volume services has 40 IOPS | 2.6, 3.3 | 5.0, 6.0 | 5.4, 8.6 |

```sh
tidelog failover-bench EVENT --dir DIR --brokers 3 -- --rate 75 --producers 3 --groups 1
tidelog failover-bench slow-volumes --dir DIR --runs 1 -- --rate 100 --client light --groups 1 --idle-producers 0 --warmup 8
```

In the last row, the clients' times include the catch-up on two brokers with twice their load. Five more runs of `lossy-link`
took up to 4.5 s, and their slowest acknowledgement 7.2 s. In ten cuts between one of four brokers and its peers, with eight
transactional Java producers as the only load, the slowest transaction took 4.4 s in the median run and 4.99 s in the worst.

A lone slow WAL, in `slow-volumes --brokers 2` at 10 MB/s, had a successor with all its partitions after 3.5 s, and Java's slowest acknowledgement took 1.1 s.
That is one run on a busy machine with 32 cores, whose broker had a spare volume. Without one, the creation and attachment add up to 5.5 s.

These longer faults ran once each. `--fault-seconds` sets the duration of an event.

| Condition | Result |
|---|---|
| `lossy-link` for 60 s | The broker stayed empty. It had 10% of its share 18 s after the fault, and 85% after 42 s |
| `slow-volumes` for 40 s | No partition returned to the slow service |
| `congested-link`: 100 Mbit/s for a broker that receives 8 MB/s | It lost over half of its partitions in 4.1 s, and then had 13 to 52% of its share |
| Two volume services with 30 and 15 MB/s per volume, and 15 MB/s per broker | One WAL was replaced on the fast service. The other slow one kept 186 partitions, against about 400 |
| One broker with two cores and two with one, at 60 MB/s in all | They had 646, 186 and 217 partitions after 90 s |

### All nodes

Four brokers received 6 MB/s from eight default Java producers.

| Event | Duration | Runs | WALs replaced | Longest write pause |
|---|---|---|---|---|
| `stalled-volumes` | 60 s | 3 | 0 | 60.8 s |
| `controller-cut` | 11 s | 3 | 0 | 0.5 s |
| `client-cut` | 30 s | 3 | 0 | 31.4 s |
| `lossy-link`, with 2 MB/s from four producers on a shared 32-core machine | 30 s | 3 | 0 | 30.9 s |
| `slow-volumes` | 15 s | 5 | 0 | 4.2 s |

```sh
tidelog failover-bench EVENT --dir DIR --all-nodes --fault-seconds N -- --rate 6 --producers 8 --groups 1 --idle-producers 0
```

In an overload test, four brokers shared two cores. For 30 minutes they were offered 38 MB/s of 200-byte records from 1,000 light
producers (`bench --shape gateway --record-size 200`), and accepted 16 MB/s. No broker was fenced or lost load, and no partition moved.

## Warm-up

When a second broker took over 25 MB/s on a machine with 8 cores, the acknowledgement p99 was 350 ms in the second of the move,
and 16 to 43 ms in the following ones, as on the first broker before. Without the warm-up, five runs had two or three seconds above 180 ms,
and the worst had 660 to 1,010 ms. The warm-up does not cover TLS, SASL, the coordinators, or the clients of the volumes and the object store.

## Consumers and brokers

`bench/consumer-locality.sh DIR` measures this with 12 brokers, 2,000 partitions in 10 topics, 12 MB/s, and three groups of 25 Java consumers.
Each cell is one verified run of 15 s on 15 cores of an AMD EPYC, first with round-robin placement and `uniform`, and then with the defaults.
The CPU figures are noisy, because the brokers were still compiling and steal time reached 1.4 cores.

| Assignor | Mean brokers for each consumer | Fetch requests/s | Server cores |
|---|---|---|---|
| `range` | 12, 1.4 | 29,200, 20,000 | 4.9, 3.5 |
| KIP-848's default | 12, 1.4 | 28,000, 17,500 | 3.5, 3.1 |
| `sticky` | 12, 8.5 | 27,800, 26,500 | 3.1, 3.5 |

## Resizes

These results are from that load on ten virtual machines with 8 cores each, eight of which ran the brokers. A script started the
processes, without watchdogs, and requested the drains. Two light producers lingered for 100 ms, and the consumers fetched every
100 ms. Every record was verified. Each cell has the median and the worst cycle.

| Resize | Partitions, MB/s | Cycles | Balanced after | Longest write pause | Longest consume pause |
|---|---|---|---|---|---|
| 30 to 120 brokers | 40,000, 48 | 8 | 40, 42 s | 1.4, 1.7 s | 2.0, 3.0 s |
| 120 to 30 | 40,000, 48 | 8 | 15, 20 s | 1.4, 2.2 s | 2.0, 3.7 s |
| 6 to 24 | 8,000, 9 | 10 | 12, 13 s | 0.39, 0.45 s | 1.1, 1.2 s |
| 24 to 6 | 8,000, 9 | 10 | 2, 3 s | 0.38, 0.44 s | 1.2, 1.3 s |

On one machine with 32 cores, a single such cycle at 6 MB/s paused writes for at most 1.1 s and consumers for 1.5 s. Its brokers had no warm-up,
watchdog or optimizing compiler. At 120 brokers, their partitions were within 1% of the mean, but their 50 KB/s only within 19%.

In the table's first two rows, a broker had half a core on average, and its machine was saturated at times. Those brokers therefore ran
without the warm-up and the optimizing compiler. In the last two rows, each had 2.7 cores. [Scale](../../docs/reference/scale.md) has a run with
a machine for each broker. `BalancerTest` rebalances 400,000 partitions with simulated brokers, and takes over a broker in the
middle of it.
