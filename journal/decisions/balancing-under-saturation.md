# Keep balancing and scaling while brokers are saturated

**Problem.** The first full run on separate machines, at `3a0dbdf41`, stayed at 77 of 120 brokers. The 32 oldest brokers received 45 to 87 MB/s, and each new one 12 to 20.
The leader's log has gaps of 75 and 100 s without a plan, although brokers joined and lost weight in them.

| Cause | How I know |
|---|---|
| A plan needed every broker responsive and no move in progress. Slow WALs handed off to successors in rounds, each for up to 30 s or more | Three such predecessors were retired in the second gap. The log does not name the gate, so this is inferred. [Bounded shedding](bounded-shedding.md) had just added those successors |
| A full plan waited up to 60 s while brokers kept joining, so a lowered weight had no effect | Weights fell to 13% without a plan between the steps |
| Each changed weight discarded the plan, whose moves were in the order of the consumers' ranges | Five plans of 15,000 to 19,000 moves in 11 s |
| Saturated brokers throttled the producers, and the autoscaler saw only accepted traffic | The desired count equalled the active count |
| The oldest brokers shared volume services, which were blamed for their overload | 8 of 36 services had no WAL |

## Changes

A plan waits 2 s at most, omits the brokers that are not ready, and counts a move in progress for its target. It ends after 10 s, and moves its heaviest partitions first.
While a broker is slow, a full plan does not wait for a few joining ones. The autoscaler adds a broker for each one that is slow at or above its capacity. That condition
limits itself: a slow storage service cannot grow the fleet for ever, because the rates fall below the capacity.

## Results

`GrowingFleetTest` with `-Dgrowth.scale=3` has 37,800 partitions with Zipf popularity, and raises the traffic from 0.6 to 3 GB/s in 140 s. One broker joins per second. Links saturate at 45 MB/s, and
every tenth at half of that. The changes were measured together, with one seed unless two are listed.

| Version | Brokers 60 s after the ramp | Accepted traffic in the last 30 s | Moves |
|---|---|---|---|
| Before | 78 | 65% | 31,400 |
| **Chosen** | 120 | 96%, 97% | 108,400, 105,100 |
| The same with links that never saturate | 120 | 100% | 47,500 |
| Corrections instead of full plans while a broker is slow | 120 | 95% | 107,100 |
| No exchange of light partitions from brokers within 15% of their share | 120 | About the same | 90,600 |
| Refill steps of a quarter instead of doubling | 120 | About the same | 104,400, 105,700 |

The fifth row could stop rates from converging to the tolerance of 8%, so I left it out. The last one kept the limit on shedding used up in `SaturatedFleetTest`, with 1,180 saturated broker-seconds.
The missing 4% are mostly the trials of the twelve slow machines.

**Cost.** A growth with slow brokers takes over twice the moves. Planning for the desired count, instead of the registered one, would save some, and is not built.

**Not changed.** The autoscaler follows a ramp about 10 s late, which is its smoothing. A trend term would halve that, but overshoot after a step. The leader's 1.4 cores
were a third its state thread, a fifth its network and an eighth metrics requests, with no dominant method.

One machine's link failed whenever it had load, and it was evacuated five times. Such an evacuation now lengthens the refill steps, which halves its moves in the simulation.
