# Consumers that leave the hot cache catch up slowly on a busy fleet

**State:** open.

**Found by** [the whole day on separate machines](../runs/whole-day-0.4.0.md). Nothing was lost, and no stock consumer was affected.

From the peak on, about 1% of the light consumers' records arrived late: by up to 20 s on the median generator, and 310 s on the worst. Cold
fetches stayed at 100 to 140 MB/s for the whole fleet until the load ended.

**Cause.** Not traced. The hottest partitions receive about 14 MB/s, a light consumer fetched only every 100 ms, and cold reads yield to producers
whose latency is high, as it always was on those machines. A consumer of such a partition may then read hardly faster than it is written.

**Next step.** On one machine, let a consumer of a 14 MB/s partition fall out of the cache while the volume is slow, and measure its rate.
