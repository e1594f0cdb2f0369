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

Commit `70730228`, 256 machines with 1,132 cores, 410 core-hours. [Its timeline](whole-day-second-run-timeline.svg) has the faults. Five things changed at once, so the run does not say what each gained:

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

## 4. The third full run

**Question,** written before the run. Does the day verify with the scenario's own rise of 140 s, and do the changes for slow machines and lagging consumers keep every stock client's
pause under 5 s? One machine can imitate one slow broker, but not 120 machines of which a changing tenth is slow. The machines and the load are those of the second run.

Commit `1ec37812`, 256 machines with 1,132 cores, 440 core-hours. Each network group was a zone, with 16 and 20 volume services.

**The fleet carried the rise of 140 s and the peak, but verification failed.** One light consumer fell behind the run's retention of 400 s, and got `OFFSET_OUT_OF_RANGE`.
Its generator had 1.2 to 2.5 of its 4 cores stolen from second 170 on. No other violation was reported, and both stock clients verified.
Java's longest write pause was 30 s, at the power loss, and otherwise 3.3 s. librdkafka's was 7.8 s.

The run also showed that the new audit log took the light clients' commits for administrative changes. 4.7 million events passed through the leader, whose log reached 1.1 GB.
Commits no longer reach the audit log.

| Phase | Brokers at its end: running / desired | In MB/s | Out MB/s | Replay MB/s | Produce/s | Fetch/s | Mean Produce time in a broker ms | Broker cores | Broker CPU s/GB | Leader cores | Largest broker RSS MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Warm-up | 30 / 30 | 400 | 1,197 | 0 | 79,566 | 67,065 | 9 | 32.9 | 82.1 | 0.79 | 1,276 |
| Trough | 30 / 31 | 604 | 1,812 | 0 | 90,413 | 70,433 | 14 | 30.4 | 50.4 | 0.93 | 2,745 |
| Growth | 120 / 120 | 1,493 | 4,434 | 0 | 217,231 | 157,333 | 14 | 84.3 | 56.5 | 1.16 | 4,872 |
| Peak | 119 / 120 | 3,002 | 8,773 | 0 | 357,984 | 243,002 | 15 | 89.5 | 29.8 | 1.20 | 5,002 |
| Replay | 120 / 120 | 3,005 | 8,475 | 2,213 | 349,678 | 217,605 | 19 | 115.8 | 38.5 | 1.54 | 5,627 |
| Backlog | 120 / 120 | 3,004 | 9,007 | 9 | 352,467 | 243,127 | 12 | 77.5 | 25.8 | 1.35 | 5,864 |
| Drain, power loss | 99 / 120 | 3,008 | 8,940 | 1 | 315,028 | 218,302 | 21 | 77.2 | 25.7 | 1.57 | 5,926 |
| Freeze | 120 / 120 | 3,004 | 8,967 | 0 | 323,158 | 223,177 | 15 | 96.4 | 32.1 | 1.35 | 5,871 |
| Controller loss | 119 / 120 | 3,003 | 8,904 | 0 | 361,243 | 249,240 | 10 | 80.7 | 26.9 | 2.05 | 5,871 |
| Shrinking | 33 / 33 | 664 | 2,277 | 0 | 183,075 | 167,586 | 6 | 42.4 | 63.8 | 1.63 | 6,159 |
| Trough again | 33 / 32 | 604 | 1,893 | 0 | 98,007 | 79,424 | 7 | 22.6 | 37.4 | 1.07 | 5,987 |

| Phase, java clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 2.7 / 38.2 | 18.4 / 87.6 / 158 | 108 | 366 / 637 / 260 |
| Trough | 2.8 / 65.3 | 19.1 / 290.8 / 1,327 | 342 | 2,092 / 3,651 / 298 |
| Growth | 2.9 / 35.7 | 19.7 / 170.0 / 872 | 237 | 3,046 / 3,112 / 425 |
| Peak | 3.1 / 25.3 | 20.1 / 428.0 / 1,188 | 453 | 2,752 / 2,915 / 117 |
| Replay | 3.0 / 37.4 | 20.1 / 282.6 / 1,212 | 358 | 3,252 / 3,285 / 313 |
| Backlog | 3.0 / 35.6 | 17.9 / 163.8 / 1,769 | 186 | 3,156 / 3,180 / 123 |
| Drain, power loss | 3.5 / 32.0 | 19.1 / 5,603.3 / 21,365 | 5,702 | 30,025 / 30,057 / 357 |
| Freeze | 3.7 / 30.4 | 19.5 / 497.7 / 1,835 | 578 | 2,705 / 3,194 / 205 |
| Controller loss | 3.1 / 23.4 | 18.4 / 335.9 / 506 | 350 | 1,503 / 2,651 / 463 |
| Shrinking | 2.7 / 22.7 | 14.7 / 82.4 / 212 | 118 | 721 / 1,369 / 129 |
| Trough again | 2.5 / 19.6 | 16.8 / 63.5 / 155 | 83 | 347 / 636 / 108 |

| Phase, librdkafka clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 2.7 / 38.2 | 17.5 / 123.9 / 218 | 143 | 453 / 691 / 202 |
| Trough | 2.8 / 65.3 | 18.2 / 725.0 / 4,293 | 741 | 5,388 / 5,616 / 114 |
| Growth | 2.9 / 35.7 | 18.6 / 223.2 / 3,850 | 268 | 7,339 / 7,324 / 222 |
| Peak | 3.1 / 25.3 | 18.8 / 299.0 / 1,425 | 362 | 3,182 / 2,994 / 126 |
| Replay | 3.0 / 37.4 | 19.6 / 380.9 / 3,244 | 459 | 7,252 / 7,277 / 557 |
| Backlog | 3.0 / 35.6 | 18.4 / 137.2 / 2,130 | 162 | 4,166 / 4,168 / 311 |
| Drain, power loss | 3.5 / 32.0 | 19.7 / 1,671.2 / 5,997 | 1,778 | 7,799 / 7,843 / 216 |
| Freeze | 3.7 / 30.4 | 20.4 / 333.8 / 3,293 | 395 | 4,737 / 4,738 / 250 |
| Controller loss | 3.1 / 23.4 | 18.9 / 122.4 / 393 | 162 | 1,001 / 1,941 / 55 |
| Shrinking | 2.7 / 22.7 | 15.3 / 135.2 / 293 | 153 | 930 / 1,852 / 231 |
| Trough again | 2.5 / 19.6 | 16.8 / 87.6 / 190 | 108 | 394 / 400 / 78 |

## 5. The fourth full run

**Question,** written before the run. Does the day verify if no generator limits it, and did the fixes after the third run shorten the pauses? The load and its timetable are unchanged.
Two conditions differ: generators have 5 cores instead of 4, and topics have the target's retention of seven days instead of 400 s. **The second makes a consumer's lag harmless,** and the run deletes no expired records.

Commit `da247cfe`, 256 machines with 1,207 cores, 370 core-hours. The zones had 14 and 22 volume services, for 57 and 63 brokers.

**Every record verified.** Java's longest write pause was 3.3 s, and librdkafka's 6.9 s, which [misses the limit](../bugs/machines-4-slow-machines-pause-writes.md).
Light consumers lagged by up to 188 s, which the third run's retention would also have covered.

- Broker 30 had 500 partitions but under 0.9 GB not uploaded at its power loss, instead of 2 GB. In the third run it had over 2.2 GB, and its takeover took 1.05 s.
- The fleet ended at 36 brokers instead of 30. The cause was not traced.
- The desired count fell once during the growth, so seven brokers drained and started again.

| Phase | Brokers at its end: running / desired | In MB/s | Out MB/s | Replay MB/s | Produce/s | Fetch/s | Mean Produce time in a broker ms | Broker cores | Broker CPU s/GB | Leader cores | Largest broker RSS MB |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Warm-up | 30 / 30 | 400 | 1,197 | 0 | 79,175 | 67,368 | 11 | 32.5 | 81.1 | 0.58 | 1,310 |
| Trough | 30 / 30 | 604 | 1,812 | 0 | 90,616 | 70,736 | 13 | 26.4 | 43.8 | 0.59 | 2,253 |
| Growth | 120 / 120 | 1,494 | 4,472 | 0 | 213,766 | 156,518 | 14 | 86.8 | 58.1 | 0.93 | 4,624 |
| Peak | 120 / 120 | 3,004 | 8,948 | 0 | 357,066 | 251,101 | 15 | 85.9 | 28.6 | 0.84 | 4,772 |
| Replay | 120 / 120 | 3,003 | 8,716 | 2,240 | 352,852 | 232,786 | 15 | 115.6 | 38.5 | 1.07 | 5,554 |
| Backlog | 120 / 120 | 3,005 | 8,980 | 0 | 353,452 | 248,026 | 11 | 75.6 | 25.2 | 0.80 | 5,641 |
| Drain, power loss | 99 / 120 | 3,004 | 8,981 | 0 | 313,475 | 217,784 | 22 | 78.9 | 26.3 | 0.93 | 5,684 |
| Freeze | 120 / 120 | 3,004 | 9,006 | 0 | 329,617 | 230,834 | 14 | 99.5 | 33.1 | 0.96 | 5,689 |
| Controller loss | 120 / 120 | 3,005 | 8,968 | 0 | 355,585 | 249,610 | 14 | 79.9 | 26.6 | 1.46 | 5,689 |
| Shrinking | 36 / 36 | 664 | 2,160 | 0 | 172,549 | 156,908 | 7 | 39.9 | 60.1 | 1.09 | 6,005 |
| Trough again | 36 / 36 | 604 | 1,865 | 0 | 103,525 | 85,690 | 9 | 19.9 | 33.0 | 0.36 | 5,824 |

| Phase, light clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 4.5 / 42.1 | 205.8 / 370.7 / 664 | 438 | 1,082 / 1,227 / 1,041 |
| Trough | 3.9 / 38.0 | 195.6 / 370.7 / 967 | 440 | 1,945 / 2,538 / 915 |
| Growth | 3.3 / 32.8 | 200.7 / 458.8 / 1,081 | 745 | 5,655 / 5,991 / 3,246 |
| Peak | 3.1 / 42.0 | 198.7 / 510.0 / 3,441 | 6,324 | 7,063 / 7,810 / 1,504 |
| Replay | 3.2 / 40.1 | 226.3 / 1,019.9 / 3,490 | 17,433 | 22,989 / 31,365 / 4,533 |
| Backlog | 2.8 / 38.6 | 199.7 / 499.7 / 1,745 | 56,623 | 21,121 / 59,177 / 3,858 |
| Drain, power loss | 3.1 / 37.5 | 201.7 / 733.2 / 1,901 | 68,682 | 7,045 / 28,262 / 1,732 |
| Freeze | 2.8 / 35.5 | 199.7 / 501.8 / 1,262 | 76,022 | 6,574 / 17,122 / 1,037 |
| Controller loss | 3.0 / 29.4 | 200.7 / 593.9 / 2,056 | 73,400 | 5,126 / 13,087 / 1,485 |
| Shrinking | 2.1 / 28.0 | 219.1 / 376.8 / 598 | 174,064 | 7,459 / 14,972 / 1,309 |
| Trough again | 2.2 / 42.6 | 195.6 / 385.0 / 983 | 160,432 | 2,059 / 2,033 / 809 |

| Phase, java clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 4.5 / 42.1 | 17.8 / 117.8 / 516 | 141 | 779 / 792 / 157 |
| Trough | 3.9 / 38.0 | 17.8 / 126.5 / 815 | 143 | 992 / 1,089 / 84 |
| Growth | 3.3 / 32.8 | 19.5 / 297.0 / 1,065 | 367 | 3,295 / 3,390 / 169 |
| Peak | 3.1 / 42.0 | 18.7 / 232.4 / 1,925 | 268 | 2,842 / 3,705 / 66 |
| Replay | 3.2 / 40.1 | 19.2 / 266.2 / 856 | 369 | 1,569 / 1,788 / 336 |
| Backlog | 2.8 / 38.6 | 18.3 / 93.7 / 774 | 112 | 2,327 / 2,360 / 176 |
| Drain, power loss | 3.1 / 37.5 | 20.9 / 598.0 / 1,712 | 647 | 2,093 / 2,484 / 157 |
| Freeze | 2.8 / 35.5 | 19.8 / 176.1 / 885 | 248 | 1,888 / 2,982 / 57 |
| Controller loss | 3.0 / 29.4 | 19.3 / 166.9 / 1,294 | 209 | 1,778 / 1,724 / 59 |
| Shrinking | 2.1 / 28.0 | 15.4 / 81.9 / 190 | 116 | 519 / 868 / 177 |
| Trough again | 2.2 / 42.6 | 15.9 / 116.2 / 901 | 136 | 1,085 / 1,188 / 678 |

| Phase, librdkafka clients | Round trip p50 / p99 ms | Ack p50 / p99 / p99.9 ms | End-to-end p99 ms | Longest pause: write / consume / commit ms |
|---|---|---|---|---|
| Warm-up | 4.5 / 42.1 | 19.8 / 143.4 / 383 | 161 | 1,212 / 1,247 / 160 |
| Trough | 3.9 / 38.0 | 19.2 / 128.5 / 1,253 | 143 | 2,782 / 2,775 / 180 |
| Growth | 3.3 / 32.8 | 19.3 / 244.7 / 2,834 | 319 | 6,904 / 6,958 / 238 |
| Peak | 3.1 / 42.0 | 17.9 / 218.1 / 3,555 | 241 | 6,662 / 6,648 / 642 |
| Replay | 3.2 / 40.1 | 18.6 / 292.9 / 1,802 | 406 | 3,820 / 3,750 / 420 |
| Backlog | 2.8 / 38.6 | 17.3 / 118.3 / 1,188 | 134 | 2,990 / 3,009 / 122 |
| Drain, power loss | 3.1 / 37.5 | 19.6 / 1,015.8 / 3,342 | 1,106 | 5,023 / 5,045 / 267 |
| Freeze | 2.8 / 35.5 | 19.1 / 207.9 / 1,114 | 253 | 2,097 / 3,295 / 102 |
| Controller loss | 3.0 / 29.4 | 18.4 / 223.2 / 3,031 | 244 | 4,666 / 4,692 / 71 |
| Shrinking | 2.1 / 28.0 | 14.5 / 130.6 / 247 | 147 | 1,047 / 1,048 / 137 |
| Trough again | 2.2 / 42.6 | 15.4 / 114.2 / 1,704 | 124 | 2,954 / 2,913 / 43 |

| Phase | PUT/s | GET/s | DELETE/s | Written / produced bytes | Read MB/s | Cold fetch MB/s | Stored GB at its end | Largest backlog MB |
|---|---|---|---|---|---|---|---|---|
| Warm-up | 5.1 | 11.1 | 2.7 | 0.02 | 0 | 0 | 0.2 | 439 |
| Trough | 13.1 | 27.4 | 5.6 | 0.13 | 0 | 1 | 2.6 | 863 |
| Growth | 22.0 | 44.7 | 8.3 | 0.13 | 1 | 5 | 35.8 | 932 |
| Peak | 45.4 | 157.0 | 13.0 | 0.16 | 7 | 5 | 55.7 | 957 |
| Replay | 43.1 | 3,632.5 | 8.0 | 0.17 | 374 | 651 | 85.9 | 1,175 |
| Backlog | 42.0 | 450.2 | 6.6 | 0.16 | 37 | 35 | 126.0 | 965 |
| Drain, power loss | 46.5 | 718.0 | 5.1 | 0.18 | 67 | 65 | 148.9 | 1,609 |
| Freeze | 33.8 | 215.0 | 2.9 | 0.15 | 37 | 106 | 166.1 | 1,495 |
| Controller loss | 40.6 | 104.1 | 7.2 | 0.16 | 21 | 104 | 176.1 | 965 |
| Shrinking | 17.8 | 585.1 | 3.1 | 0.26 | 53 | 96 | 198.7 | 871 |
| Trough again | 7.1 | 62.0 | 1.4 | 0.17 | 8 | 25 | 200.3 | 854 |

| Phase | Ownership change | Count | Partitions | Longest ms | Last end, s after the phase's start |
|---|---|---|---|---|---|
| Warm-up | move | 182 | 2,781 | 518 | 20.1 |
| Trough | move | 98 | 1,019 | 1,013 | 18.0 |
| Growth | move | 6467 | 81,579 | 1,586 | 160.5 |
| Growth | takeover | 2 | 285 | 1,854 | 129.9 |
| Growth | drain | 7 | 3,294 | 8,733 | 102.0 |
| Peak | move | 943 | 3,415 | 1,531 | 41.2 |
| Replay | move | 2813 | 12,256 | 1,061 | 54.4 |
| Replay | evacuation | 1 | 379 | 266 | 5.7 |
| Backlog | move | 2752 | 11,741 | 1,219 | 85.5 |
| Drain, power loss | move | 1470 | 13,802 | 2,115 | 40.8 |
| Drain, power loss | takeover | 1 | 500 | 825 | 3.0 |
| Drain, power loss | drain | 20 | 6,842 | 10,642 | 10.8 |
| Freeze | move | 1949 | 14,345 | 1,451 | 40.1 |
| Freeze | takeover | 1 | 485 | 582 | 3.7 |
| Controller loss | move | 186 | 1,358 | 1,104 | 19.9 |
| Shrinking | move | 4897 | 64,913 | 727 | 140.1 |
| Shrinking | drain | 84 | 43,860 | 11,417 | 111.7 |
| Trough again | move | 196 | 1,380 | 1,047 | 19.3 |

| Part | Processes | Acknowledged records | Delivered records |
|---|---|---|---|
| java | 1 | 1,287,480 | 3,862,440 |
| librdkafka | 1 | 1,289,476 | 3,868,428 |
| light | 75 | 1,184,280,057 | 3,552,840,171 |
| replay | 75 | 0 | 120,472,885 |

Verification passed.
