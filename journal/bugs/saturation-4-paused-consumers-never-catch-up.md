# saturation-4: After a pause of 15 s, consumers never catch up

**State:** fixed.
**Test:** `ReadBackoffTest.allowsTwiceTheGrowthOfTheLagWhileProducersAreDelayed`

**Found by** a tester of `d57fd0fe`. At 100 MB/s with three groups and a Produce p99 over 10 ms, the groups read 93 of 300 MB/s for good. With the fix of [machines-5](machines-5-lagging-consumers-catch-up-slowly.md) they
reached 157 MB/s after 45 s, and lagged by 54 s.

**Cause.** The rate of cold reads stayed at its floor. The floor counted a partition's growth once, however many groups read it, and only enough to keep the lag constant.

**Fix.** Fetch sessions report the growth for each consumer, and the floor has twice that. See [the decision](../decisions/direct-memory-plan.md#the-rate-of-cold-reads).

**Script.** `saturation/consumer-pause-at-design-load.py` of the bug reports: held in 2 of 2 runs on 8 cores. The consumers caught up 28 and 26 s after the pause.

**Cost.** In the first run they read 510 to 700 MB/s, and the producers' p99 of each second rose from about 23 ms to between 23 and 55. At 25 MB/s with the default volume, it was 15 to 34 ms before
and 17 to 34 ms during a catch-up at 346 MB/s. Clients shared the broker's cores, with up to 16% of steal time, so these runs do not show whether the target of 20 ms holds.
The responses have since [left the log's thread](catch-up-1-catch-up-delays-producers.md).
