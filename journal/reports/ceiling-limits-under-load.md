# Independent test of limits under load

The tester was a model, and the build was `61296259`. Its scripts are not in the project. No run found a lost, repeated or reordered record, or halted a broker.

Each cluster had one controller, and shared 7 cores of an AMD EPYC virtual machine with its clients and services. Its disk had other users. **Most limits below are therefore those of the machine, and lower bounds for Tidelog.**
Each row is one run of one to two minutes, with `tidelog bench`, light clients, three groups, one WAL replica and default settings, unless it says otherwise. Lagging Java consumers checked only that offsets are dense. Steal time is the mean on those 7 cores; above 0.25, the latency reflects the host.

## Rates

Every run was verified by the load generator, except where noted.

| Load | Result | Limit and resource | Steal, cores |
|---|---|---|---|
| One broker, three replicas, 50 to 300 MB/s in steps | The worst second's p99 was 40 ms at 150 MB/s, and 346 ms at 200. Normal within 10 s of the fall to 50 | About 245 MB/s. The generator's two threads took 1.8 cores; the broker took 2.2, its busiest thread 0.53 | 0.26 |
| Two brokers at 100 MB/s each, one killed | Writes paused for 0.6 s, and the survivor carried 200 MB/s. It fell 5 s behind while the other restarted | CPU: 5 to 6 cores busy, and up to 1.6 stolen | 0.57 |
| The same, one frozen for 15 s | Writes paused for 1.7 s. 200 MB/s overall, at a p99 of 1.9 s | CPU: up to 6 cores busy. Disk writes took up to 5 ms instead of 0.3 | 0.25 |
| The same with three replicas and WALs of 2 GiB | The takeover succeeded at about 170 MB/s. **Not verified:** the run ended at its disk allowance | CPU: 6.5 cores busy before the fault | 0.25 |
| 33 to 100 MB/s within 8 s, random values, three replicas | The p99 stayed under 30 ms during the rise. Three later stalls took 0.3 to 2.3 s | The disk: its writes took 1.3 to 6.5 ms during the stalls, instead of 0.3 | 0.49 |
| Random values at 100 MB/s, an outage of 15 s | The backlog fell from 2.2 GB to its usual 0.5 within 30 s of the outage's end. The overflow WAL was gone after 60 s | None reached | 0.17 |
| Random values at 200 MB/s, an outage of 5 s | The backlog grew for 20 s more, to 3.8 GB, and was 3.1 GB 40 s after the outage. Producers fell 7 s behind, with half of the cores idle | As [uploads-1](../bugs/uploads-1-reread-backlog-slower-than-writer.md). The `volume` stage had a p99 of 163 ms; the disk was not measured | 0.24 |
| 100 MB/s, 61% on one partition, Java clients, two brokers, three replicas, WALs of 2 GiB, a pause of the clients and a kill | Consumers fell up to 29 s behind, and caught up only after the load | CPU: 6 to 6.6 cores busy | 0.37 |
| 100 MB/s, 83% on one partition, consumers paused for 15 s | ceiling-2 | Read-ahead | 0.09 to 0.78 |
| One broker, 25,000 to 225,000 Produce requests a second from 1,000 producers | The worst second's p99 was 30 ms at 25,000, 64 ms at 50,000 and 88 ms at 100,000 | About 135,000. The generator took 3.3 cores, and the broker 2.2 | 0.19 |

## Sizes, and faults at saturation

"A kill" is that of a broker, which then restarts.

| Load | Result | Limit and resource | Steal, cores |
|---|---|---|---|
| 40,000 partitions on two brokers, 60 MB/s, a kill | Writes paused for 3.0 s, and commits for 6.5 s. Balanced again 35 s after the restart | CPU: the brokers took 60 s/GB, against 15 with 666 partitions | 0.08 |
| 13,330 partitions, 60 MB/s, consumers of half of them paused for 25 s | Caught up in 42 s | CPU: 5.5 to 6 cores busy | 0.08 |
| The same at 50 MB/s with 12 Java consumers | They did not keep up, even before their pause; only dense offsets were checked | Probably the consumers' CPU: 6 cores busy, 2 of them by the broker | 0.61 |
| 8,000 producers and 900 consumers, each connected to both brokers, 20,000 requests a second, a kill | Writes paused for 0.8 s | None reached | 0.04 |
| 3.3 million pairs of producer and partition, 50 MB/s, a kill | Writes paused for 1.3 s | None reached | 0.16 |
| Short-lived Java producers, three replicas, a kill and a freeze | 4,439 idempotent and 965 transactional ones, with no wrong or missing record. The test's own duplicate transactional ids fenced some others | Up to 240 a second. CPU: 6.2 to 6.9 cores busy | 0.08 |
| 640 transactional Java producers, 8 partitions in each transaction, a fifth aborted, three replicas, a kill | 22,479 transactions without an error. `read_committed` saw exactly the committed records | 400 to 950 a second. CPU: over 6 cores busy | 0.48 |
| 30 groups, 900 MB/s out, a kill | Deliveries paused for 1.7 s | None reached | 0.29 |
| Batches of 10 MB at 120 MB/s, three replicas, WALs of 2 GiB, a kill and a frozen volume service | Redundancy returned within 11 s. Writes paused for up to 4.2 s, after the faults | The disk: writes took 15 ms | 0.18 |
| 300 MB/s on two brokers, three replicas, WALs of 1 GiB; one volume service frozen, then another killed | Writes paused for 0.2 s, and redundancy returned. Consumers fell 26 s behind, and caught up after the load had fallen | CPU: 6.2 cores busy | 0.21 |
| All of 1,000 producers and 300 consumers with a home, 150 MB/s offered, a freeze and a kill | Writes paused for 3.1 s, and no other broker was fenced | About 60 MB/s. CPU: three brokers took 4.5 cores | 0.01 |
| 2,666 partitions, 120 MB/s, a broker frozen during an outage | Writes paused for 2.2 s, and consumers kept up | None reached | 0.16 |
| 13,000 partitions, 80 MB/s of random values, brokers of 3 GiB, a kill during an outage | **Verification failed:** the groups had not received all records 30 s after the load. ceiling-1 and ceiling-3 | Reads of the WAL | 0.79 |
| 8,000 or 13,330 partitions at 40 MB/s, three replicas, a join and a volume service's restart, on an overloaded host; three runs | Producers fell 30 to 40 s behind. **Two failed verification,** because the groups' last commits did not finish within 20 s. Not traced | About 22 MB/s. The host withheld almost half of the CPU | 3.15 to 3.54 |

## Finds

| Bug | Effect |
|---|---|
| [ceiling-1](../bugs/ceiling-1-lagging-wal-reads-collapse.md) | During an object store outage, consumers that leave the hot cache fall to about 1 MB/s, and stay there after it while the backlog is uploaded |
| [ceiling-2](../bugs/ceiling-2-consumers-of-one-partition-lose-read-ahead.md) | Several lagging consumers of one hot partition can wait for every GET, and then hardly catch up |
| [ceiling-3](../bugs/ceiling-3-join-waits-for-wal-replacement.md) | A joining broker stays empty for over 30 s while the only other one replaces its WAL |

## Untried leads

1. ceiling-1 without an outage: the takeover of a backlog of 2 GB with lagging consumers, or through readers and share groups.
2. ceiling-3 with a drain, and in a larger fleet. One run with two existing brokers had about 3 cores of steal time, and shows nothing.
3. `Flusher` uploads a retired or recovered WAL at a fixed 96 MiB/s. After an outage, that may explain why the backlog keeps growing at 200 MB/s, and it prolongs ceiling-1.
4. Two brokers at 100 MB/s each with three replicas, and a rise from 100 to 300 MB/s, on enough cores and a disk of their own.
5. Hot keys in compacted topics, compressed batches, TLS and librdkafka at saturation; thousands of groups; enough short-lived producers to cause evictions.
6. The loss of the controllers' leader at saturation.
