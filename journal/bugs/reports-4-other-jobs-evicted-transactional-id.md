# reports-4: other jobs evicted a stopped job's transactional id

**State:** fixed.
**Test:** `TransactionShardTest.refusesNewIdUntilTheOldestHasExpired`, `dividesTheHeapLimitAmongTheBrokersPartitions`

**Found by** the independent comparison of 0.3.0 with users' reports. After 15 minutes and 7,200 other ids on its coordinator partition,
a job could not repeat its last commit. Flink uses an id for each checkpoint.

**Fix.** No id is evicted. `transaction.state.max.bytes` is 32 MiB instead of 1 MiB, because 100 subtasks with a checkpoint every 10 s
use 6 million ids in 7 days, or about 20 MB per partition. A broker's ids are also limited to 1/16 of its heap and 1/24 of its WAL.
Each broker with the default WAL and 9 GiB of memory thus holds about a million. These figures are calculated.
The heap share alone gave the smallest broker 4,583 ids per partition, fewer than in 0.3.0, so it is at least 50 MiB.

A refused id gets `COORDINATOR_LOAD_IN_PROGRESS`, since space returns as ids expire. InitProducerId has no message, so the broker logs the
limits and the remedies. The limit for the partitions of open transactions is unchanged.

**Cost.** A coordinator partition is loaded on the log's thread, which takes longer with more ids. That was not measured at the new limit.
