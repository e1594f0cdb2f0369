# Slow machines paused stock producers for up to 18.5 s

**State:** open.
**Expected-to-fail test:** None: a speed figure from separate machines

**Found by** the second full run on separate machines, at `707302286`. Every record was verified. Java's longest write pause was 6.7 s, and librdkafka's 18.5 s.

## Episodes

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

## Causes

1. **Relief is too slow for a machine that loses about two of its five cores.** All four of Java's episodes have one. [Bounded shedding](../decisions/bounded-shedding.md) halves a share every 10 to 30 s,
   and retires a stalled WAL among slow brokers only after 2 s without a request. Such a machine fails even at a quarter of its share. This is the cost of ending the cascade.
2. **A successor that cannot help delays the first halving.** That happened on brokers 1, 2 and 31.
3. **A new leader lost the refill backoffs.** Fixed: it waits 40 s (`DegradationTest.delaysTheRefillOfASlowBrokerAfterAnElection`). The period began before those refills, so they can only have prolonged it.
4. **librdkafka waited longer than Java in every episode.** Its machine had 0.9 cores of steal time. It also sends one partition in each request, so a queue may build up
   at a slow broker. I tested neither explanation.

## Proposed changes, not tried

Lower a degraded broker to 13% at its next stall report, within the fleet's limit. Report steal time in the heartbeat, so that such a broker loses load before its latency rises,
gets no successor, and is not refilled while that lasts. Record the broker of each slow acknowledgement in the generator.
