# Slow machines paused stock producers for up to 18.5 s

**State:** open.
**Expected-to-fail test:** None: a speed figure from separate machines

**Found by** the second full run on separate machines, at `707302286`. Every record was verified. Java's longest write pause was 6.7 s, and librdkafka's 18.5 s.

## The second run

These are all periods with an acknowledgement slower than 5 s. The clients do not record the broker of a slow request, so **each attribution is a coincidence in time**
of the leader's log, the brokers' stall reports and each machine's steal time. Times are seconds of the run, and steal time is in cores.

| Period | Slowest acknowledgement: librdkafka; Java | Brokers, with their steal time | Response |
|---|---|---|---|
| 132-139 | 7.0; under 5 | 2 (0.3), during the growth | Halved at 136 |
| 163-171 | 8.5; under 5 | 1 (0.5) | A successor at 166 did not help. Halved at 169 |
| 175-211 | 23.2; 12.6 | 31 (1.7), and also 1 and 2 | Successor at 191, halved at 193, stalled and retired at 199 |
| 296-323 | 16.9; under 5 | About 15 brokers, half with over 1, at the end of the growth | Halved in turn. Broker 96 was evacuated at 319 |
| 533-550 | 15.3; under 5 | 75 and 66 (1.3), after the drains and the power loss | Halved at 533, and again at 543 and 549 |
| 554-575 | 19.3; 9.0 | 91 (2.0) | Halved at 551 and 563. It reported five stalls until 572, and was not retired |
| 602-627 | 22.3; 5.8 | 60, 51, 78 and 91 (1.1 to 1.9), after the loss of the leader | Halved in turn. The new leader refilled ten brokers to 100% at 612 and 622 |
| 701-721 | 8.5; 6.3 | 25 (2.1), and perhaps 31 (2.4) | Stalled and retired at 715 |
| 759-767 | 7.1; under 5 | 25 (1.9) again | Refilled at 751, halved at 761, stalled and retired at 764 |

### Causes

1. **Relief is too slow for a machine that loses about two of its five cores.** All four of Java's episodes have one. [Bounded shedding](../decisions/bounded-shedding.md) halves a share every 10 to 30 s,
   and retires a stalled WAL among slow brokers only after 2 s without a request. Such a machine fails even at a quarter of its share. This is the cost of ending the cascade.
2. **A successor that cannot help delays the first halving.** That happened on brokers 1, 2 and 31.
3. **A new leader lost the refill backoffs.** Fixed: it waits 40 s (`DegradationTest.delaysTheRefillOfASlowBrokerAfterAnElection`). The period began before those refills, so they can only have prolonged it.
4. **librdkafka waited longer than Java in every episode.** It queues partitions in the client once the latency exceeds five times the interval between its batches. A steady latency of 257 ms
   [reproduces this](../decisions/steal-time.md#why-librdkafka-waits-so-much-longer) without any queue in the broker.

## The third run

This run had [weights that follow steal time, and a forecast](../decisions/steal-time.md), and the rise of 140 s. At the peak, 14 to 20 busy brokers had over half a core of steal time, against 10 to 14 before.
The generator now prints the leader of each paused partition, and the brokers' stages and sockets were sampled every 3 s. The leader's log is lost until second 480.

Apart from [the power loss](machines-6-refusing-host-left-clients-waiting.md), Java's longest pause was 3.3 s. These are librdkafka's episodes with a pause over 5 s in the generator's reports.

| Period | Broker | Pause, s | Mean time in `log_wait` and `volume`, ms | Steal time in cores: broker; its volume service |
|---|---|---|---|---|
| 35-40 | 26 | 5.1 | 70 and 340 | 2.2; 0.3 |
| 92-101 | 28 | 7.0 | 14 and 410 | 0.8; 0 |
| 101-108 | 23 | 5.9 | 210 and 370 | 0.2; 0 |
| 138-145 | 0 | 7.5 | 180 and 790 | 0.5; 2.1 |
| 259-268 | 6, during the replay | 7.2 | 1,070 and 420 | 0.2; 1.8 |
| 398-404 | 30, the power loss | 6.4 | | It stopped answering 4 s before it was killed |
| 410-420 | 38 | 7.2 | 160 and 420 | 0.1; 0 |
| 447-454 | 99 | 5.1 | 210 and 360 | 0.1; 0 |

In each of the seven slow periods, 1 to 3 MB waited in the socket of the WAL's connection, whose round trips rose to between 30 and 150 ms. Steal time explains four: two on the broker, and two on
its volume service, which reports none. The other three had none on either machine, so the path between them was congested. Each period ended within 10 to 15 s.

## The fourth run

The response to slow machines was the same, and every record verified. Java's longest write pause was 3.3 s, and librdkafka's 6.9 s. The generator reported three episodes over 5 s, all of librdkafka.
Its reports are 1 s apart and merge both producers, so they are lower bounds.

| Period | Broker | Pause, s | Mean time in `log_wait` and `volume`, ms | Cause | Response |
|---|---|---|---|---|---|
| 116-123 | 1 | 6.5 | 160 and 480 | It sent 200 MB/s during the growth, and its volume service had 0.8 cores of steal time | Halved at 118.5, planned at 118.8, fast at 127 |
| 235-243 | 65 | 6.5 | 620 and 520 | Its steal time rose from 0.4 to 1.6 cores within a second | Halved at 235.2, planned at 237.4. Its traffic had fallen by 245 |
| 656-661 | 15 | 5.1 | 30 and 420 | Its steal time rose to 2.3 cores, 8 s after a refill | Halved at 655.5. The load ended at 660 |

In the last two, steal time lowered the weight within about a second, but gave no advance notice. The remaining delay is in the plan and in the moves off a broker that is already slow.

## What remains

The leader now [acts on the heartbeats](../decisions/congestion-relief.md) within a second, and may give up half of the fleet's weight. On one machine, a lighter variant of `saturation/cpu-starved-broker.py` of the bug reports
paused Java for 1.6 to 3.2 s and librdkafka for 2.2 to 4.5 s, in one run each of two earlier versions. The unchanged script had 9.6 and 37 s before, and has not run on the final version.
A handoff from a saturated link still waits for the WAL's window, which shares that link with the Fetch responses.

## One starved broker, with the congestion relief

Six brokers carried 10 MB/s each, and seven busy loops shared one broker's core for 45 s. The commits alternated on ten idle cores without steal time, and every run verified.

| Commit | Longest write pause of Java, s | Of librdkafka | Of a light producer | Moves between healthy brokers |
|---|---|---|---|---|
| `61296259` | 4.6, 6.5, 3.5 | 24.4, 33.9, 16.6 | 2.3, 3.6, 1.8 | 43, 45, 20 |
| `d6fb0ed9` | 2.0, 1.4, 2.5 | 3.4, 3.3, 3.3 | 2.8, 2.7, 2.2 | 5, 4, 2 |

librdkafka misses the target of 3 s. Its last 0.4 s are not traced. For a fleet with many slow machines, see [machines-7](machines-7-relief-spreads-through-a-slow-fleet.md).
