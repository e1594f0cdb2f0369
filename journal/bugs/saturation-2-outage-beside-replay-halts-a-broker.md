# saturation-2: An outage beside a replay halts a small broker

**State:** fixed.
**Test:** `BrokerMemoryTest.hasDirectMemoryForAllBudgetsAtOnce`, `StateCapacityTest.delaysAppendsWithoutMemoryAndThenReusesTheOldestSegments`, `ReadBackoffTest.shrinksTheCacheToAQuarterWhileTheProcessLacksMemory`, `DirectMemoryTest`

**Found by** a tester of `d57fd0fe`. With 1.5 GiB and 160 replaying consumers, the upload of an outage's backlog exhausted the direct memory, and the next segment's allocation halted the broker.

**Cause.** Nothing compared the sum of the budgets with the JVM's limit, and a failed allocation in the hot cache was fatal.

**Fix.** [One plan](../decisions/direct-memory-plan.md) derives the budgets and is checked at the start. The caches yield to the measured usage. An append reserves its segment before it changes any state, and waits if there is none.

**Script.** `saturation/outage-beside-replay-ends-broker.py` of the bug reports: held in 2 of 2 runs on 8 cores, with peaks of 655 and 653 of 744 MiB.
