# The size and lifetime of a balancer's plan

At 400,000 partitions and 2 MB/s, a takeover was followed by a plan of 80,994 moves. The replacement broker then waited 65 s for its first partition, and a drain 26 s.

## Why the plan was large

The run's log was not kept. A simulation of that fleet with Zipf traffic made no move after a takeover, so the first guess, noise in the estimates, was wrong.
Two other mechanisms can produce such a plan, and both were removed. Which of them did is not known.

| Mechanism | Evidence | Change |
|---|---|---|
| Brokers' sparse partitions differ in their mean rate. Evening that out exchanges a large part of them | 2,524 moves among 20,000 partitions at 0.75 MB/s in `BalancerTest`, and under 500 now | Above 1,000 partitions a broker and below 20% of capacity, sparse partitions move only to even out counts |
| Speeds are traffic over CPU time, and set the shares of partitions too. In that run, collections used the CPU | By reading only | Speeds need traffic of 10% of capacity |

A plan also takes at most 4,096 partitions from each broker that is not draining.

## Ending a plan

Any change of the targets discards the queued moves. In `BalancerTest`, a drain and a join waited for about 4,000 and 6,000 moves before.
Discarding on every change would starve a growth in which a broker joins every 200 ms, so a plan that drains or fills runs for 1 s plus twice its computation.
A fill now covers every new broker below 90% of its share, because an ended plan leaves some half full.
The next plan still waits for the moves in progress, for a takeover, and for the moves to a successor WAL.

## Short steps

| Long step | Change |
|---|---|
| 2,000 partitions were each compared with every target | A step has a budget of comparisons, and a lower bound rejects most partitions without any |
| A fill sorted all partitions | They are added to buckets while they are read |
| Each reconciliation examined up to 1,024 blocked moves of every source | A source has one queue for each target |

A WAL is still read and sorted in one step.

## Confirming an imbalance

The detector compared each single report with the smoothed deviation. Two hot partitions with 30% of noise failed that test so often that the confirmation
was a random walk: 8 of 20 seeds had not separated them after 60 s. It now compares the mean of 3 s, and 20 of 20 have.

The faster confirmation exposed plans that left 7 to 9% of imbalance, beside a tolerance of 8%: 7 of 20 seeds moved again under steady load.
Letting the confirmation decay below the tolerance, instead of resetting it, made that 9. The cause was the correction's margin, which counted a partition's weight in
the partition count as noise. With only its rate, the plans leave 3 to 7%, and no seed moves again in 10 minutes.

## Not changed

With half of a saturated fleet on a slow volume service, weights went 13, 26, 52, 26, 52 within a minute, and each step moved hundreds of partitions.
That is the documented refill, and its interval had doubled after the failed step. A slower refill would change that promise, and was not tried.
