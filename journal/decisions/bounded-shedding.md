# Bound the load that slow brokers give to the others

**Problem.** On [separate machines](../runs/separate-machines-0.4.0.md), a tenth to a third of the machines are slow at any time, and links saturate near twice a
broker's share. The leader retired every slow WAL: 15 to 40 retirements and 43,000 to 81,000 moves in two minutes. A broker's report cannot tell its own link from its volume.

## Options

| Option | Result |
|---|---|
| Retire every slow WAL, as before | Fastest for one faulty volume, but it moves two shares, and each retirement causes the next |
| Always try a successor first | Not built. With a slow broker machine, which is the common case there, it costs a share of moves and a volume, and delays relief |
| Only halve the weight | Not built. A faulty volume would keep part of its partitions for ever |
| **Choose by what the other WALs show** | Chosen. A lone slow WAL in a healthy fleet, or a slow service, points to the volume: successor. Otherwise halve, within a fifth of the fleet's weight |

A stalled WAL and a failing service in a healthy fleet are retired as before. A service is blamed unless a quarter of its WALs are fast. A service with a single WAL
is still blamed for it, because otherwise a small cluster would put the new WAL on the same service.

## Results

`SaturatedFleetTest` runs the real supervisor with 30 simulated brokers of 100 partitions, and nine services. A link saturates at 1.5 shares, and that of a slow machine
at 0.6. The slow machines change every 2 minutes, for 6 minutes. Each cell has the old and the new policy.

| Slow machines; latency | Moves | Most partitions on a broker | Saturated broker-seconds |
|---|---|---|---|
| 3; 0.4 s | 4,503, 1,502 | 118, 112 | 57, 26 |
| 3; 2 s | 5,064, 1,502 | 124, 112 | 39, 26 |
| 9; 0.4 s | 9,135, 3,524 | 176, 118 | 1,646, 73 |
| 9; 2 s | 98,725, 3,670 | 1,107, 118 | 2,685, 73 |

Three corrections followed the first version:

- It counted only slow WALs against the fleet's health. Once shedding had worked, the fleet looked healthy, and each newly slow broker first got a useless successor.
  Counting the brokers that have shed load nearly halved the moves of 120 simulated brokers, from about 58 to 33 a second with 13,500 partitions.
- Its limit of a sixth, and a ninth for second reductions, left two of 30 brokers saturated that needed a quarter of their share.
- A higher limit alone was worse, with 1,130 saturated broker-seconds instead of 269: brokers that had recovered kept it used up during their backoff.
  That backoff now ends after 40 s while another broker is denied relief.

The simulated brokers hid a fourth fault. With real processes, a volume of 40 IOPS took 25.2 s to hand 371 partitions to its successor, because each round waited
for its writes, and Java's slowest acknowledgement took 2.6 s. The WAL is now retired once its successor is open, and its takeover prefers that successor: 3.5 s and 1.1 s.
Each is one run of `failover-bench slow-volumes --brokers 2` at 10 MB/s on a busy machine. With four brokers, where the service's two WALs are retired together, it took 2.5 s as before.

**Cost.** A lone faulty volume that still completes writes keeps its partitions until its successor is attached, which takes up to 5.5 s longer without a spare. Among slow brokers, a stalled WAL is retired up to 2 s later.

## The autoscaler

Any degraded or slow broker restarted its delay, so such a fleet never shrank. From ten brokers, up to a third may now be impaired, and count as further demand.
A full WAL, failing uploads and a takeover still block it: one unwritable partition can stop a producer's traffic to all brokers.
