# saturation-4: After a pause of 15 s, consumers never catch up

**State:** fixed.
**Test:** `ReadBackoffTest.allowsTwiceTheGrowthOfTheLagWhileProducersAreDelayed`

**Found by** a tester of `d57fd0fe`. At 100 MB/s with three groups and a Produce p99 over 10 ms, the groups read 93 of 300 MB/s for good. With the fix of [machines-5](machines-5-lagging-consumers-catch-up-slowly.md) they
reached 157 MB/s after 45 s, and lagged by 54 s.

**Cause.** The rate of cold reads stayed at its floor. The floor counted a partition's growth once, however many groups read it, and only enough to keep the lag constant.

**Fix.** Fetch sessions report the growth for each consumer, and the floor has twice that. See [the decision](../decisions/direct-memory-plan.md#the-rate-of-cold-reads).

**Script.** `saturation/consumer-pause-at-design-load.py` of the bug reports: held in 1 of 1 runs on 8 cores. The consumers read 510 to 700 MB/s, and caught up 28 s after the pause.
