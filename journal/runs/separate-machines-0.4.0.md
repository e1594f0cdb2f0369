# Does a broker hold its share on a real network?

**Questions,** written before the runs. One machine cannot answer them, because loopback has no limit for each connection or packet.

1. Do six brokers on machines of their own carry the trough's share, 33 MB/s and 1,333 partitions each, with every record verified? What limits them?
2. Do 30 brokers carry 1 GB/s into 40,000 partitions?
3. Does the loss of a zone, and then of every machine's power, lose anything? One machine cannot drop unsynchronized writes.

## Conditions

Shared AMD EPYC virtual machines, whose traffic passes through user-space tunnels. An idle round trip takes 3 to 4 ms. The machines form two
groups: one TCP connection carried 100 to 250 MB/s within a group, and 49 to 72 MB/s between them. Several machines at a time had 1 to 2.4 cores of steal time.
Brokers had 6 cores and one volume for each WAL. The load came from 1,000 light producers of 1 KiB random records with a linger of 300 ms, and
three groups that fetched every 100 ms, so it has the target's bytes and producer state, but an eighth of its requests. Latency is that of
two stock Java producers that added 2 MB/s. **Each row is one run,** and verified every record.

## 1. Six brokers: 200 MB/s in, 8,000 partitions

| Run | Commit | Volume services | Java p50, p99, ms | Longest write pause of Java, s |
|---|---|---|---|---|
| a | `9d4f8e90` | Two, one of them on a machine with 2.0 cores of steal time; no zones | 86, 4,096 | 2.8 |
| b | The same | The same, with the groups as zones | 69, 4,456 | 2.6 |
| c | The same | The slow machine replaced; zones | 33, 377 | 1.2 |

- I expected the link between the groups to be the limit, and run b to fix it. It did not: the limit was the slow volume machine, which took about 80 MB/s.
- A broker used 0.9 to 2.0 cores. The `volume` stage was the largest in every run: 13 to 56 ms in c, and up to 220 ms in a.
- Uploads came in bursts of about 8 s, which raised a broker's output from 110 to 300 MB/s. They are now paced.
- Volume services sent up to a quarter of what they received, mostly state snapshots to followers: 23 rotations of up to 48 MB in 80 s. Rotations are now five times rarer.

## 2. Thirty brokers: 1 GB/s in, 3 GB/s out, 40,000 partitions in 1,500 topics

Three controllers, 14 object services and 20 generators. The rate rose for 30 s, and 70 s were measured after another 20.

| Run | Commit | Volume services | Brokers with over a core of steal time | Java p50, p99, ms | Longest write pause of Java; of light clients, s | WALs retired; moves planned | Cores: median broker; leader |
|---|---|---|---|---|---|---|---|
| d | `2f3ea2af` | 12, no zones | 2 | 40, 1,327 | 3.6; 6.5 | 15; 43,000 | 1.2; 0.9 |
| e | `1e727072` | 18, with the groups as zones | 9 | 52, 4,145 | 5.5; 19.5 | 40; 81,000 | 1.0; 1.0 |

The generators held their rate within 0.6%. In each run, the consumers of a few were over 5% behind until the load ended.

After run d, I took the limit to be the WAL's one connection: at 38 MB/s it is close to what a connection between the groups carries.
Run e put each WAL in its broker's group, and was worse. It had other machines, many more of them slow, and a later build, so the two runs do not
isolate one cause. They share this: **the WAL of a broker whose machine or link is saturated gets slow, and the controller's response spreads that.**

- Each retirement gives all of a broker's partitions to the others, and returns them in four steps.
- In run e, eight brokers then sent over 320 MB/s instead of their share of 190, and most others under 150. That made the next WAL slow.
- Each retirement blames the volume service for five minutes, although the broker's machine may be the cause. In run d, one service ended with no WAL, and another with 160 MB/s.

[The bug's file](../bugs/machines-1-slow-wal-retirements-cascade.md) has the proposed change.

## 3. Zones and power

Commit `74f3f415`. Each of three sites had a controller, a volume service and a broker, with three replicas for each WAL. All data was on
disks that drop unsynchronized writes with the power. Java clients sent 8 MB/s through `tidelog bench`, and `tidelog check` recorded Java and
librdkafka clients with transactions, commits and deletions. One run of 440 s had these events in turn:

| Event | Java's slowest acknowledgement, s | Cause |
|---|---|---|
| A site is cut off for 25 s | 27 | Some producers waited until the cut ended |
| A site loses power, and its ports refuse connections | 1.5 | |
| All sites and the object service lose power, and start 7 s later | 25 | The controllers had a leader 8 s after their start, and the last takeover ended 4.5 s later |
| A site is destroyed, and later replaced by empty machines | 32 | The takeover ended after 1.6 s, and both other WALs had successors after 1.8 s. Producers waited for 11 or 30 s |

All 3.4 million acknowledged records reached each of three groups at their offsets, and `tidelog check` found no violation in 670,000 sends and 13,000 transactions.

The long waits match the documented limit J9: I had listed all three brokers as bootstrap addresses, so a producer could return to the silent one, and wait for its
connection timeout of 10 s or its request timeout of 30 s. I did not repeat the run with a load balancer.
