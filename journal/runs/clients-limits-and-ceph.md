# Runs of clients, request limits and Ceph

These are from release 0.3.0 or earlier, and were not repeated.

## Clients through a resize, two kills and a rolling restart

In one run of `findings/matrix/resize-and-kill.py` on 0.3.0, producers sent 10 records per call to 12 partitions, half of them without a key, through a resize
from three brokers to six and back, two kills and a rolling restart. A group consumer of the same library read them. Clients had the
settings above, unless a row names others. The machine's 32 cores were shared, at a load average of 50 to 125,
so the times are approximate. [Home brokers](../../docs/reference/homes.md#what-a-client-sees) has the results of the other clients.

| Client | Acknowledged | Failed calls | Lost | Stored twice | Slowest call | Slowest delivery |
|---|---|---|---|---|---|---|
| Java 2.1.1, 2.8.2, 3.9.1 and 4.4.0 | 143,360 | 0 | 0 | 0 | 0.9 s | 1.2 s |
| librdkafka 2.0.2 and 2.14 | 69,500 | 0 | 0 | 0 | 1.7 s | 1.3 s |
| franz-go 1.22.5 | 42,510 | 0 | 0 | 0 | 0.5 s | 1.8 s |
| franz-go, four with defaults | 167,360 | 0 | 0 | 0 | 7.0 s; three took 0.6 s | 2.3 s |

In another run, 30 producers of each of these clients stayed idle while every broker was replaced: Java 2.1.1, 2.8.2, 3.4.1, 3.9.1
and 4.4.0, librdkafka 2.14, KafkaJS and the three Go clients. With default retries, all their next sends succeeded within 4.5 s.

`@confluentinc/kafka-javascript` was tested only against Tidelog 0.1.0.

## Outside test suites

## Other test suites

These ran once against three brokers of Tidelog and of Kafka 4.4.0.

| Suite | Kafka | Tidelog |
|---|---|---|
| librdkafka 2.15.0, classic groups | 115 pass, 6 skip themselves | 111 pass, 4 fail, 6 skip themselves |
| librdkafka 2.15.0, KIP-848 | 110 pass, 11 skip themselves | 106 pass, 4 fail, 11 skip themselves |
| Streams smoke test 4.4.0, exactly-once | Passes | Passes, with each broker killed in turn |
| Connect 4.3.0, distributed: an exactly-once file source and a file sink, with both workers killed | Passes | Passes, also with each broker killed in turn |
| MirrorMaker 2 4.3.0 from Kafka, exactly-once: records, timestamps, topic settings, new partitions, group offsets | Passes | Passes |

librdkafka ran with `-L -V 4.4.0`, `num.partitions=4` and ACLs that allow by default. Each part of `0081_admin` counts
as a test. Its share group tests (0170 to 0190) were not run. Most skipped tests need TLS, SASL or RapidJSON. These fail on Tidelog only:

| Test | Reason |
|---|---|
| `0081_admin`, CreatePartitions | Expects Metadata to list exactly the assigned replicas. Only the first one is kept |
| `0081_admin`, AlterConfigs and IncrementalAlterConfigs | Set the broker config `sasl.kerberos.min.time.before.relogin`. There is no Kerberos |
| `0077_compaction` | Expects key compaction within 20 s, and Tidelog's defaults take minutes. Passes with `flush.interval.ms`, `history.poll.interval.ms` and `history.index.interval.ms` at 1000 |

## Request limits

These runs used default settings and a local cluster on one virtual machine with 8 cores and 32 GB, which the clients shared.

| Case | Result |
|---|---|
| 4,000 consumers of 1 MB records stop reading | Another client's slowest acknowledgement takes 40 to 64 ms in three runs |
| 600 consumers of 7 MB records stop reading | 17 to 19 ms |
| 30 minutes of [extreme requests](../../docs/reference/protocol.md#tests), with the tests' small caches | The second client waits at most 92 ms during 10,732 of them |
| One producer saturates the volume | Another client waits at most 45 to 79 ms in three runs |
| Six requests of 65,536 valid batches each | 182, 52 and 76 ms in three consecutive runs |
| 5 million offsets on 3 brokers, and one is killed | Every offset is returned, and groups of both protocols work. Each survivor has 370 MB of live heap |
| Offsets with 4 KB of metadata on 3 brokers | About 127,000 are accepted, and all survive a kill |
| A move of a partition at its limit, with 630,000 offsets | 1.9 to 3.1 s in three runs. Another client waits for up to 450 ms |
| 13 million pairs of producer and partition on one broker | 4.06 million are accepted, which is 1/16 of the default WAL. The others get a retriable error. A [larger WAL](../../docs/reference/producers.md#expiry-and-limits) holds all |
| 30,000 idle connections on 2 brokers | All stay usable, at about 5 KB of heap each. Another client waits at most 50 ms, and 220 ms while they connect. On a busy machine with 32 cores, it waited 440 ms when 15,000 of one broker closed at once |
| Topics of 100,000 partitions on 3 brokers | The fifth is refused. All 400,000 are available about 6 s after a kill |

## Loss of a zone on Ceph

In these runs, each zone had two OSDs and two brokers on one virtual machine, or two, with 8 AMD EPYC cores. Another machine ran
HAProxy for the bootstrap address and these two loads. Neither found a lost record or a lost committed offset.

```sh
tidelog bench --bootstrap HOST:PORT --rate 15 --partitions 600 --producers 6 --consumers 2 --warmup 25 --duration 100
tidelog check --bootstrap HOST:PORT --rate 300 --duration 125 --output check
```

| Fault | Leaders in that zone | Slowest acknowledgement | Slowest delivery | Longest pause of commits |
|---|---|---|---|---|
| The zone's machine is destroyed | Monitors' | 8.7 s | 12.7 s | 30.5 s |
| The zone's machine is destroyed | Monitors' and controllers' | 11.5 s | 11.9 s | 30.1 s |
| All its processes are frozen for 40 s | Controllers' | 10.4 s | 10.6 s | 29.8 s |

## Latency on Ceph

In these runs, three such machines ran Ceph 16.2 with its OSDs
on files, and three more ran six brokers and three controllers. Their network is slow, so the table also has Ceph's own mean latency
for 16 KiB, from `rados bench -t 1` just before each run. Acknowledgements include a linger of 5 ms.

| MB/s in | Ceph's write; read | Acknowledgement p50 | p99 |
|---|---|---|---|
| 30 | 50; 3 ms | 33 ms | 741 ms |
| 30 | Not recorded | 29 ms | 149 ms |
| 30 | 11; 4 ms | 30 ms | 210 ms |
| 60 | 10; 4 ms | 31 ms | 266 ms |

```sh
tidelog bench --bootstrap HOST:PORT --client light --light-fetch-interval-ms 10 --producers 12 --rate 30 --warmup 5 --duration 15
```

## The fault test on Ceph

`CephContractTest` runs the volume and S3 contracts on a real Ceph. `CephClusterTest` runs the steps of this page, and pauses an OSD
under load.

The [fault test](../../docs/reference/guarantees.md) can start a private Ceph. This command found no violation in 300 faults of brokers and controllers,
with 579,022 acknowledged records. It injects no fault into Ceph itself.

```sh
./tidelog fault-test --output run --ceph deploy/ceph/local-cluster --faults 300 --types \
  '^(kill|pause|restart|power loss|brief pauses|two-way partition|one-way partition|clock jump) (broker|controller)|^partition|^restore|^empty disk'
```
