# Does the whole day run at 3 GB/s?

**Questions,** written before the runs. The day with its autoscaler ran on one machine, with 8 brokers at 3 MB/s. That machine cannot carry the bytes, cut a
broker off from the object store, or lose a host silently.

1. With 12 brokers at 300 MB/s, do the provisioner and the faults work across machines, and how many cores does a generator of JSON need? This sizes the full run.
2. Does the day verify at 3 GB/s in and 9 GB/s out, while the autoscaler takes the fleet from 30 to 120 brokers and back? How long do stock clients pause?

## Conditions

The machines are those of [the earlier runs](separate-machines-0.4.0.md#conditions). Each WAL had one volume, and the object services their default latency of
50 to 200 ms. A loop on each broker's machine read `tidelog_controller_desired_brokers`, started its broker while that count exceeded its id, and
sent SIGTERM otherwise. The autoscaler had 25 MB/s for each broker, and `autoscale.down.delay.ms=10000` because the day is compressed.

- Values were JSON of 1 KiB. They cross the clients' and the WALs' connections uncompressed, and zstd reduces them to a seventh in the bucket. Random values
  would need twice the object machines, and a retention so short that one slow consumer fails the run.
- Light producers lingered for 300 ms, and light consumers fetched every 100 ms, so the load has about an eighth of the target's requests.
- The trough is 600 MB/s, because at 1 GB/s this autoscaler keeps 40 to 44 brokers instead of 30.

## 1. Twelve brokers

Commit `67d10315`, 31 machines of 2 to 4 cores, 25 core-hours. The autoscaler went from 3 to 12 brokers and back, and all 119 million records verified. The longest
write pause of a stock client was 2.6 s. The replay did not run, because my script started it after `--start-time`. A generator of JSON needed a core
for about 30 MB/s. A broker received load about 35 s after the traffic needed it: 15 s for the autoscaler's average, and 20 s for its start.

## 2. The first full run failed

Commit `3a0dbdf4`, 256 machines with 1,012 cores, 365 core-hours. That includes 80 for a false start, in which the generators were ready 3 s too late.
Brokers had 4 cores and no zones. Traffic rose from 600 to 3,000 MB/s in 140 s.

**The fleet accepted only 1.6 to 2.4 GB/s for most of the peak, and verification failed.** No missing, repeated or moved record was reported, but 27 of the 50
generators that finished had a commit time out after 130 s. I stopped waiting for the other 25, whose consumers were still catching up. Both stock clients verified.

| Measure | Result |
|---|---|
| Light producers' delay behind their schedule | Up to 266 s |
| Longest write pause: Java; librdkafka | 16.8 s; 97 s |
| Longest commit pause: Java; librdkafka | 229 s; 207 s |
| Highest rate, once 112 brokers shared the load | 3.0 to 3.3 GB/s of batches in, 8.7 to 9.3 GB/s out |
| Takeover of 500 partitions and 2 GB, after detection | 0.8 s |

| Cause | Evidence |
|---|---|
| One slow broker stopped the balancer for all. It waited for every heartbeat, every move and every successor WAL | No plan for 75 s while 34 brokers joined. The 32 oldest brokers kept about 1,000 partitions and 45 to 87 MB/s each, and the new ones had about 200 partitions and 15 MB/s |
| The autoscaler counted accepted bytes, which saturated brokers limit | It stayed at 77 brokers for a minute, while producers were 30 s behind |
| About half of the WALs saturate their one connection at 45 to 55 MB/s, probably those that cross the machines' two network groups | At equal rates, the `volume` stage took 6 to 14 ms on some brokers and 130 to 340 ms on others, whose queues then held 3 to 4.5 s |
| [Commits starved](../bugs/machines-3-commits-starve-behind-producers.md) behind those queues | |

librdkafka sends one partition in each request and five requests at a time, so with a latency of 4 s some partitions waited for over a minute.
