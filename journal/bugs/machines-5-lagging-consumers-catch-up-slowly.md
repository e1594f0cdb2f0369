# Consumers that leave the hot cache catch up slowly on a busy fleet

**State:** fixed.
**Test:** `ColdFetchTest.readsTheNextColdRecordsBeforeTheNextRequest`, `ReadBackoffTest.catchesUpWithAPartitionThatGrowsFasterThanTheMinimumRate`

**Found by** [the whole day on separate machines](../runs/whole-day-0.4.0.md). Nothing was lost, and no stock consumer was affected.

From the peak on, about 1% of the light consumers' records arrived late: by up to 20 s on the median generator, and 310 s on the worst. Cold
fetches stayed at 100 to 140 MB/s for the whole fleet until the load ended.

**Cause in the broker.** A cold read started only when its request arrived, and a response does not wait for it while other partitions have records. A lagging partition was therefore in
every second response. With 2 MiB every 100 ms, a consumer read 21 MB/s from the hot cache but 10 MB/s from outside it, and the busiest partitions received 14 MB/s.

The first guess, that cold reads yielded to producers, was wrong for this run: their limit never falls below 96 MiB/s for each broker. But lagging partitions that
grow faster than that would never have been caught up with, so this was a second defect.

**Fix.** The broker starts the next cold read when it has sent the previous one, if memory is plentiful. The minimum rate of cold reads rises by the growth of the partitions that are read.

**Reproduction,** at a quarter of the rates, with one broker, `cache.hot.bytes=16777216` and `flush.interval.ms=3000`. In one run each, the lag at `d57fd0fe` rose
until the load ended, to 29 s. With the first fix it peaked at 9.8 s, and was gone 38 s after the burst.

```sh
tidelog bench --client light --rate 3.75 --record-size 16384 --topics 2 --partitions 2 --topic-skew 4 --producers 8 --groups 1 --consumers 1 \
  --linger-ms 300 --light-fetch-interval-ms 400 --warmup 0 --duration 60 --rate-step 10=24 --rate-step 12=3.75
```

The limit of 2 MiB of cold records for each response was removed by [reading-6](reading-6-cold-responses-ignore-the-requests-limits.md).

## Lags in the third run

That run had the first fix. It failed its verification, because one consumer fell behind the retention of 400 s. Its generator's machine had 1.2 to 2.5 cores of steal time from second 170 on, and received
76 of the 165 MB/s that it needed. Its producers' median acknowledgement took 0.6 s. In both runs, a generator's longest lag followed its own machine's steal time:

| Steal time at the peak, cores | Second run: generators; median and longest lag, s | Third run |
|---|---|---|
| Under 0.08 | 31; 14, 52 | 30; 7, 44 |
| 0.08 to 0.25 | 27; 29, 166 | 31; 27, 103 |
| 0.25 to 1 | 17; 96, 310 | 12; 113, 203 |
| Over 1 | | 2; 210 and 497 |

So the broker's defect was only part of the second run's lags. A light consumer asks for 2 MiB of a partition at most every 100 ms, and falls behind the busiest partitions
whenever a request takes over about 140 ms, also in the hot cache. After the peak, one that I traced caught up at 18 MB/s, which is near that limit of its own.

## The fourth run

It had both fixes, and every record verified. Its generators had 5 cores and its topics a retention of 7 days, so it does not isolate the fixes, and no lag could fail it by expiry.
The longest lag was 188 s, and lags still followed the generators' steal time. The median was 7 s for the 47 generators under 0.08 cores, whose worst was 70 s. It was 19 s for the next 11, and 64 s for the 14 from 0.25 to 1 core.
I did not trace the 70 s.

## The light consumer's own limit

It now ignores its interval while it is behind, as stock consumers do (`BenchmarkTest.ignoresTheFetchIntervalWhileBehind`). [The decision](../decisions/lagging-consumers.md) has the runs, and the causes of the next day's lags.
