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

## 3. The second full run verified

Commit `70730228`, 256 machines with 1,132 cores, 410 core-hours. The manual has [the summary](../../docs/scale.md). Five things changed at once, so the run does not say what each gained:

| Change | Reason |
|---|---|
| The balancer plans around late brokers and moves in progress, and the autoscaler counts saturated brokers | The first two causes. A simulation of the first run went from 65% to 96% of the offered bytes |
| Coordinators have a reserve in the WAL's window | No stock client's commit took over 0.5 s |
| The two network groups, found with a TCP probe, were zones | The third cause. Three services of the larger group were labelled as the other, so about 13 WALs still crossed |
| Traffic rose over 250 s instead of 140 s | A fleet that is 35 s late then carries 25% too much instead of 50%. The user's rise takes hours |
| Brokers had 5 cores instead of 4, and WALs 3 GiB instead of 3.5 | The tunnels take over a core. A service's disk holds 24 GB |

The replay started from a timestamp 100 s earlier (`--replay-from`). At the peak, 24 brokers, 9 volume services, 17 generators and both stock clients' machines had over 0.25 cores of
steal time, and three brokers over one. The leader's CPU includes about 45 scrapes a second by the provisioner's loops. The index's size is the sum of the objects of kinds 2 to 4 at second 615.

The slower rise made the load easier, so the scenario has its 140 s again. The next run must pass with that.

Still open: [stock clients paused for over 5 s](../bugs/machines-4-slow-machines-pause-writes.md), and [some consumers fell minutes behind](../bugs/machines-5-lagging-consumers-catch-up-slowly.md).

| Phase | Brokers at its end: running / desired | In MB/s | Out MB/s | Replay MB/s | Produce/s | Fetch/s | Mean Produce time in a broker ms | Broker cores | Broker CPU s/GB | Leader cores | Largest broker RSS MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Warm-up | 30 / 30 | 400 | 1,198 | 0 | 80,757 | 54,338 | 6 | 31.0 | 77.4 | 0.35 | 1,211 |
| Trough | 30 / 30 | 604 | 1,812 | 0 | 92,705 | 60,045 | 7 | 27.2 | 45.0 | 0.57 | 2,055 |
| Growth | 120 / 120 | 1,548 | 4,630 | 0 | 178,697 | 119,149 | 24 | 69.8 | 45.1 | 1.16 | 5,029 |
| Peak | 120 / 120 | 3,003 | 8,867 | 0 | 364,905 | 247,538 | 12 | 83.9 | 28.0 | 0.98 | 5,028 |
| Replay | 120 / 120 | 3,000 | 8,528 | 1,992 | 359,353 | 227,185 | 21 | 114.2 | 38.1 | 1.16 | 5,545 |
| Backlog | 120 / 120 | 3,007 | 9,028 | 159 | 365,574 | 251,319 | 11 | 72.9 | 24.2 | 0.82 | 5,703 |
| Drain, power loss | 99 / 120 | 3,001 | 8,924 | 0 | 318,015 | 220,630 | 28 | 78.8 | 26.2 | 1.22 | 5,703 |
| Freeze | 119 / 120 | 3,006 | 8,918 | 0 | 342,540 | 232,541 | 19 | 97.1 | 32.3 | 1.35 | 5,710 |
| Controller loss | 120 / 120 | 2,998 | 8,870 | 0 | 362,638 | 251,302 | 25 | 81.7 | 27.3 | 2.09 | 5,703 |
| Shrinking | 33 / 31 | 665 | 2,225 | 0 | 188,668 | 170,707 | 11 | 41.5 | 62.4 | 1.55 | 6,117 |
| Trough again | 30 / 30 | 605 | 1,906 | 0 | 93,703 | 74,913 | 16 | 21.8 | 36.1 | 0.86 | 6,134 |

| Phase, light clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 6.5 / 53.5 | 201.7 / 331.8 / 377 | 416 | 709 / 812 / 650 |
| Trough | 6.3 / 25.6 | 191.5 / 331.8 / 395 | 414 | 855 / 1,000 / 332 |
| Growth | 5.5 / 45.4 | 200.7 / 737.3 / 3,621 | 1,303 | 17,066 / 13,847 / 2,219 |
| Peak | 4.6 / 58.9 | 206.8 / 466.9 / 922 | 11,272 | 6,175 / 19,223 / 2,016 |
| Replay | 5.3 / 58.4 | 245.8 / 1,359.9 / 3,686 | 23,200 | 10,909 / 25,752 / 3,498 |
| Backlog | 4.3 / 43.1 | 209.9 / 520.2 / 1,294 | 70,255 | 17,487 / 42,096 / 6,926 |
| Drain, power loss | 5.6 / 49.6 | 208.9 / 1,081.3 / 3,015 | 84,410 | 6,803 / 10,745 / 883 |
| Freeze | 4.6 / 48.1 | 208.9 / 679.9 / 4,882 | 89,653 | 13,717 / 18,515 / 1,719 |
| Controller loss | 3.4 / 39.5 | 212.0 / 983.0 / 4,194 | 98,566 | 7,180 / 9,080 / 869 |
| Shrinking | 2.9 / 50.1 | 229.4 / 505.9 / 3,293 | 195,035 | 7,817 / 7,681 / 2,835 |
| Trough again | 2.8 / 26.5 | 195.6 / 548.9 / 2,654 | 219,152 | 4,297 / 4,010 / 295 |

| Phase, java clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 6.5 / 53.5 | 16.5 / 92.7 / 140 | 136 | 196 / 398 / 117 |
| Trough | 6.3 / 25.6 | 16.6 / 59.1 / 133 | 79 | 230 / 269 / 76 |
| Growth | 5.5 / 45.4 | 22.5 / 403.5 / 2,146 | 446 | 6,741 / 7,095 / 227 |
| Peak | 4.6 / 58.9 | 24.7 / 137.2 / 324 | 179 | 1,345 / 1,329 / 197 |
| Replay | 5.3 / 58.4 | 23.6 / 205.8 / 770 | 244 | 1,589 / 1,843 / 221 |
| Backlog | 4.3 / 43.1 | 22.1 / 124.4 / 440 | 160 | 1,083 / 1,147 / 128 |
| Drain, power loss | 5.6 / 49.6 | 38.9 / 913.4 / 2,572 | 987 | 3,237 / 3,334 / 373 |
| Freeze | 4.6 / 48.1 | 27.4 / 481.3 / 6,128 | 514 | 4,062 / 3,705 / 226 |
| Controller loss | 3.4 / 39.5 | 20.5 / 1,138.7 / 3,621 | 1,196 | 3,720 / 3,797 / 47 |
| Shrinking | 2.9 / 50.1 | 16.8 / 245.8 / 1,139 | 299 | 6,121 / 6,186 / 121 |
| Trough again | 2.8 / 26.5 | 17.2 / 242.7 / 1,950 | 270 | 2,617 / 2,536 / 38 |

| Phase, librdkafka clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 6.5 / 53.5 | 21.8 / 84.5 / 133 | 114 | 178 / 318 / 155 |
| Trough | 6.3 / 25.6 | 21.8 / 68.1 / 156 | 88 | 397 / 482 / 137 |
| Growth | 5.5 / 45.4 | 23.0 / 774.1 / 8,094 | 872 | 18,517 / 26,812 / 416 |
| Peak | 4.6 / 58.9 | 21.8 / 138.2 / 422 | 156 | 1,449 / 1,469 / 110 |
| Replay | 5.3 / 58.4 | 23.7 / 231.4 / 1,008 | 266 | 2,269 / 2,325 / 195 |
| Backlog | 4.3 / 43.1 | 20.6 / 132.1 / 561 | 147 | 3,371 / 3,364 / 246 |
| Drain, power loss | 5.6 / 49.6 | 22.3 / 1,171.5 / 5,177 | 1,286 | 7,573 / 7,589 / 337 |
| Freeze | 4.6 / 48.1 | 21.2 / 266.2 / 8,159 | 473 | 12,357 / 12,253 / 85 |
| Controller loss | 3.4 / 39.5 | 19.3 / 2,375.7 / 10,551 | 2,474 | 13,831 / 13,873 / 107 |
| Shrinking | 2.9 / 50.1 | 15.6 / 514.0 / 6,062 | 582 | 16,091 / 16,105 / 121 |
| Trough again | 2.8 / 26.5 | 17.5 / 389.1 / 3,555 | 420 | 6,075 / 6,508 / 59 |

| Phase | PUT/s | GET/s | DELETE/s | Written / produced bytes | Read MB/s | Cold fetch MB/s | Stored GB at its end | Largest backlog MB |
|---|---|---|---|---|---|---|---|---|
| Warm-up | 2.3 | 4.3 | 1.1 | 0.00 | 0 | 0 | 0.1 | 397 |
| Trough | 12.3 | 24.4 | 5.7 | 0.15 | 0 | 0 | 2.8 | 856 |
| Growth | 21.3 | 647.6 | 6.3 | 0.15 | 17 | 6 | 72.0 | 998 |
| Peak | 44.7 | 706.7 | 11.3 | 0.15 | 20 | 14 | 91.3 | 894 |
| Replay | 42.7 | 4,437.6 | 8.2 | 0.15 | 403 | 942 | 114.0 | 1,500 |
| Backlog | 39.3 | 1,046.5 | 5.5 | 0.17 | 67 | 84 | 158.1 | 1,965 |
| Drain, power loss | 43.1 | 381.0 | 3.1 | 0.18 | 59 | 105 | 178.5 | 2,811 |
| Freeze | 36.3 | 106.6 | 2.6 | 0.15 | 37 | 124 | 196.1 | 1,924 |
| Controller loss | 43.9 | 166.8 | 7.1 | 0.16 | 33 | 113 | 206.5 | 1,037 |
| Shrinking | 20.7 | 505.8 | 3.7 | 0.26 | 61 | 139 | 224.4 | 840 |
| Trough again | 10.0 | 333.7 | 1.1 | 0.19 | 31 | 111 | 216.4 | 906 |

| Phase | Ownership change | Count | Partitions | Longest ms | Last end, s after the phase's start |
|---|---|---|---|---|---|
| Trough | move | 30 | 326 | 255 | 1.7 |
| Growth | move | 10709 | 97,858 | 2,295 | 279.9 |
| Growth | takeover | 1 | 338 | 2,034 | 261.3 |
| Growth | evacuation | 5 | 4,979 | 2,440 | 141.5 |
| Peak | move | 781 | 2,044 | 1,041 | 36.4 |
| Replay | move | 2069 | 9,043 | 2,024 | 55.6 |
| Backlog | move | 1410 | 4,206 | 1,111 | 76.3 |
| Drain, power loss | move | 982 | 11,165 | 1,517 | 39.4 |
| Drain, power loss | takeover | 1 | 503 | 1,271 | 3.3 |
| Drain, power loss | drain | 20 | 6,628 | 23,539 | 23.7 |
| Freeze | move | 1833 | 13,951 | 1,855 | 39.6 |
| Freeze | takeover | 2 | 92 | 726 | 25.7 |
| Freeze | evacuation | 1 | 200 | 608 | 18.2 |
| Controller loss | move | 419 | 2,680 | 1,551 | 21.4 |
| Controller loss | evacuation | 1 | 338 | 1,003 | 21.0 |
| Shrinking | move | 4459 | 61,587 | 1,431 | 138.6 |
| Shrinking | evacuation | 2 | 1,119 | 4,859 | 96.5 |
| Shrinking | drain | 89 | 47,209 | 17,898 | 144.5 |
| Trough again | move | 120 | 2,025 | 658 | 17.4 |
| Trough again | evacuation | 1 | 933 | 1,210 | 5.6 |
| Trough again | drain | 1 | 1,334 | 11,205 | 17.6 |

| Part | Processes | Acknowledged records | Delivered records |
|---|---|---|---|
| java | 1 | 1,525,750 | 4,577,250 |
| librdkafka | 1 | 1,523,499 | 4,570,497 |
| light | 75 | 1,373,810,847 | 4,121,432,541 |
| replay | 75 | 0 | 120,443,352 |

Verification passed.
